# A reload doubled float32 events of 0.2.0

**Found by** an independent model test. 200,000 rows gave 200,015 events.

**Cause.** Release 0.2.0 rounded ties to even, and 0.3.0 did not.

**Fix.** See [the tie](bug-float-tie-doubles-across-formats.md).

**Cost.** The same.

**Test.** `every_other_reading_of_a_value_is_found`.
