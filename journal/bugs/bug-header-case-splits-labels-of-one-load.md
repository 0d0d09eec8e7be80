# Header case splits labels of one load

**Found by** an independent model test of the clients.

**How it showed:** files of one local or S3 load differ in header case: one value became two groups, and the ids `7` and `7.0` merged.

**Cause:** `Survey::merge` and `find_column` compare names exactly.

**Fix:** `join_surveys` gives every spelling of a name the evidence of the others. Two spellings that one file has side by side are
distinct columns, and keep their own.

**Cost:** such a directory that a release loaded has rows in another reading, so the reload check refuses it. A survey does not know the
schema: properties `value` and `Value` that never share a file share their evidence, and `$os` and `os` do not.

**Test:** `every_spelling_of_a_column_name_shares_its_evidence`, and the script `header_case_splits_labels_of_one_load`.
