# Events counted twice after a backup or export of the snapshot before a deletion

Found by an independent model test of the operator's tools, which undid a mistaken erasure. The export lacked `_generated_id`, and the restored dataset
counted a feed that repeated its file.

**Cause.** Both read the current record of writes, from which the deletion had removed the range.

**Fix.** An export of a named snapshot always has the column, and any other reads the record before and after it pins its snapshot. A restore
finds the rows that the saved record lacks, and has live rows of their times compared by value.

**Cost.** An export with `--snapshot` may have a column of nulls. The restored dataset drops such a repeat, where its source refused the feed.

**Test.** `checks/regressions/operations/test_backup_of_snapshot_before_deletion.py`.
