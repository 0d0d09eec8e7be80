# A range that starts at an event's own nanosecond time can miss it

**Found by** the author of the exact bounds, from the code, and by an independent model's test of that fix.

**How it shows.** A dataset has events with nanoseconds but no `timestamp_rounding`: they were all loaded before 0.5.0, or none had half a microsecond to drop. 0.5.0 counted the event.

**Cause.** Without that setting, stored timestamps count as whole, and a bound is rounded up.

**Open.** The earlier bug shortened the bounds of every dataset, also in deletions, so its fix stays. A dataset would have to record any dropped digit. Setting `timestamp_rounding=truncate` corrects the answer.

**Test.** `test_nanosecond_bound.py`, an expected failure.
