# Events with a NaN id were merged

Found by an independent model test of an analyst's week. Two equal events with a NaN `event_id`, as `to_dict("records")`
gives them, counted once.

**Cause.** Only `None` and the empty string got a random id. NaN was then written as null.

**Fix.** Values are converted first, so NaN, `NaT` and `pandas.NA` are `None` when the id is examined.

**Test.** `test_a_null_event_id_becomes_a_random_one` in `python/tests/test_values.py`.
