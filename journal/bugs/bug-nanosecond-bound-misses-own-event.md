# A range that starts at an event's own nanosecond time can miss it

**Found by** the author of the exact bounds, from the code, and by an independent model's test of that fix.

**How it shows.** A dataset has events with nanoseconds but no `timestamp_rounding`: they were all loaded before 0.5.0, or none had half a microsecond to drop. 0.5.0 counted the event.

**Cause.** Without that setting, stored timestamps count as whole, and a bound is rounded up.

**Fix.** Any dropped digit now stores `timestamp_rounding`, not only half a microsecond or more.

**Open.** Earlier releases left no record of the digits that they dropped. Setting `timestamp_rounding=truncate` corrects the answer.

**Test.** `test_nanosecond_bound.py`. The case of an earlier release is an expected failure.
