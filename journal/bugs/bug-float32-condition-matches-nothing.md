# A condition on a float32 value matched nothing

Found by an independent model test of an analyst's week. The load stored 19.99, and the query sent 19.989999771118164.

**Cause.** `tolist`, and iteration over a series, widen a float32.

**Fix.** Scalars, arrays and series of float32 are written in their shortest spelling. A value that the program has
already widened, as `to_dict` does, cannot be recognised.

The first attempt passed a Polars series to `pyarrow.array` without a type, which widened it again.

**Test.** `test_a_float32_condition_matches_the_loaded_value` in `python/tests/test_values.py`.
