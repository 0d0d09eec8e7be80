# Erasing a frame that was indexed by user erased other users

Found by an independent model test of the fixes to the Python client. With evenly spaced ids in the index and one other
column, the values of that column were erased. The fix that accepted frames had introduced this.

**Cause.** A named `RangeIndex` is only metadata, so the frame seemed to have one column.

**Fix.** It counts as a column.

**Test.** `test_a_range_index_counts_as_a_column_only_in_its_own_frame` in `python/tests/test_values.py`.
