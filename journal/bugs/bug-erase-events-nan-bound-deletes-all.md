# A NaN bound deleted the events of all time

Found by an independent model test of the clients and connectors. `erase_events` with the `min` and `max` of an empty
frame deleted every match.

**Cause.** NaN was written as null, which is an open bound.

**Fix.** A field whose value is NaN or `NaT` is an error. Only the events of a producer turn them into null.

The fix of the producer's `NaT` had just widened this bug to `pandas.NaT`, which had been an error by accident.

**Test.** `test_a_missing_value_is_not_an_open_bound` in `python/tests/test_values.py`.
