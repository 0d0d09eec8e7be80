# Header case splits labels of one load

**Found by** an independent model test of the clients. Open.

**How it shows:** files of one local or S3 load differ in header case: one value becomes two groups, ids `7` and `7.0` merge.

**Cause:** `Survey::merge` and `find_column` compare names exactly.

**Test.** `header_case_splits_labels_of_one_load` is expected to fail.
