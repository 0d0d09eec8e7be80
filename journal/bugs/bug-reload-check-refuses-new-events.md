# The reload check refused a new event

**Found by** an independent model test. A click was refused because another click of the same second had no `country`.

**Cause.** The check compared one column, and not the rest of the identity.

**Fix.** Every value must be equal, or be another reading of the same field. See [the reload
check](bug-known-13-reload-sample-misses-old-rows.md).

**Cost.** None.

**Test.** `every_other_reading_of_a_value_is_found`.
