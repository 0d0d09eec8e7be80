# A sample had no table form

Found by an independent model test of an analyst's week. `to_pandas` of a query with `sample` raised `KeyError`.

**Cause.** Its rows were expanded as those of the analysis.

**Fix.** The table has the column `user_id`, like the flat result.

**Test.** `test_a_sample_becomes_a_frame_of_user_ids` in `python/tests/test_values.py`.
