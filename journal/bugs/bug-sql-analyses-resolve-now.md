# Two analyses of one statement had different times

**Found by** a review of the code.

**How it showed.** With `now-1h`, each call could count other events within one snapshot.

**Cause.** Each was sent as its JSON when its stage started, and parsed again.

**Fix.** The JSON gets the instants that the statement's planner resolved, also in its user filters.

**Test.** `sql/test_relative_times.py`.
