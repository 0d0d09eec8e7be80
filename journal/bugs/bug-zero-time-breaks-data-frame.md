# A period in year 0 broke `to_pandas`

**Found by** an independent model test of the Python client. West of UTC, an event at `0001-01-01T00:00:00Z` raised
`ValueError`.

**Cause.** Python's dates begin with year 1.

**Fix.** A period is parsed in another 400-year cycle, and passed to Arrow as a number.

**Test.** The script, and `test_a_period_may_start_in_year_zero` in `python/tests/test_values.py`.
