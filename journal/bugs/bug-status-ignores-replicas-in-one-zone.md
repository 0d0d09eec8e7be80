# The status was clean with two replicas in one zone

Found by an independent model test of the operator's tools. Stopping that zone stopped all writes.

**Cause.** Replicas and voters were counted without their zones.

**Fix.** The current replicas of a partition must span as many zones as the active members do, up to three. With three or
more zones, none may hold half of the voters.

**Cost.** While a whole zone is down and not removed, the count stays above 0 even after the repair.

**Test.** `two_replicas_in_one_of_three_zones_are_too_few`.
