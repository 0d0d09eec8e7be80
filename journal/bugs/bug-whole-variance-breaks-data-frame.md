# A large whole variance broke the data frame

Found by an independent model test of the clients and connectors. `to_pandas` raised `ArrowInvalid` above 2^53.

**Cause.** JSON gives a whole number as `int`, and only a `Decimal` was converted to `float`.

**Fix.** Every value of a float column is converted.

**Test.** `test_a_whole_variance_above_the_exact_floats_fits_a_frame` in `python/tests/test_values.py`.
