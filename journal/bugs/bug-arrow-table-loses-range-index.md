# `erase_users` took another column for the ids

**Found by** an independent model test of the clients and connectors. `pa.Table.from_pandas` keeps a named `RangeIndex` only
as metadata, so a table of `user_id` and one more column looked like a list of ids.

**Cause.** The metadata of an Arrow table was ignored, since it outlives a sort.

**Fix.** As a list of values, a table with such metadata is a `TypeError`.

**Test.** `test_a_table_that_has_lost_its_range_index_is_no_list_of_users` in `python/tests/test_values.py`.
