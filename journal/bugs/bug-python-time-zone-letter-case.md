# An hourly result with a time zone in lower case does not convert to pandas

Found by an independent model test of the Python client.

**Result:** `to_pandas` raised `ArrowInvalid` for `timezone="europe/berlin"`, which a node accepts.

**Cause:** the query's spelling became the zone of the Arrow type, and Arrow's lookup depends on letter case.

**Fix:** the client takes the spelling of the time zone database.

**Test:** `test_a_time_zone_may_have_any_letter_case` in `python/tests/test_values.py`.
