# The producer spelled timestamps differently from a load

Found by an independent model test of an analyst's week. It stored `NaT` and local offsets where a load stores null and
UTC.

**Cause.** It used `isoformat`, and `NaT` is a `datetime`. A NumPy time in nanoseconds even became an integer.

**Fix.** The producer writes RFC 3339 in UTC with the fraction trimmed, as the server does. Queries keep `isoformat`,
since their times without a zone are in the query's zone. Every event of a producer has an id, so the new spelling
changes no identity.

**Test.** `test_a_producer_spells_values_as_a_load_does` in `python/tests/test_values.py`.
