# A file that was replaced during its load was stored as a mixture of both versions

Found by an independent model test of earlier leads, with Parquet.

**Cause.** A load opens a path for each pass and each row group, and never compared what it found.

**Fix.** Every format reads through `LocalFile`, which compares the size and the modification time at each opening and at the end of each read.

**Cost.** A log that is still growing is refused. Before, its passes saw different rows.

**Test.** `checks/regressions/input/test_parquet_file_replaced_during_load.py`.
