# A sorted Arrow table gave its events to other users

Found by an independent model test of the fixes to the Python client. The fix that read a `RangeIndex` had introduced
this.

**Cause.** An Arrow table keeps pandas' metadata when its rows are reordered.

**Fix.** The metadata counts only in a pandas frame itself.

**Test.** `test_a_range_index_counts_as_a_column_only_in_its_own_frame` in `python/tests/test_values.py`.
