# A deletion with a nanosecond bound deleted other events

**Found by** an independent model's test of recent fixes.

**How it showed.** `erase --before` an event's own time deleted it, and a keyed deletion that was repeated after the upgrade deleted later events. 0.5.0 had neither.

**Cause.** The fix of shortened bounds rounded them up unless the dataset had `timestamp_rounding`. Its absence does not prove that no digit was dropped, and the idempotency key covers the rounded range.

**Fix.** A deletion refuses every time between two microseconds, as a replacement does. That costs the bound `23:59:59.999999999`, which 0.5.0 accepted and shortened.

**Test.** `test_keyed_deletion_with_nanoseconds.py`, `test_precise_bounds.py`.
