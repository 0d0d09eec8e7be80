# A resumed backup succeeded without the files that it needs

Found by an independent model test of the operator's tools. Files of an earlier backup expired between the two runs. And a command without `--previous`
silently finished an incremental backup, which was lost with its chain.

**Cause.** A resumed backup trusted its finished indexes, and compared only the dataset and the snapshot with its plan.

**Fix.** All earlier files are checked before the manifest is written, and `--previous` must be that of the plan.

**Test.** `checks/regressions/operations/test_resumed_incremental_backup.py`.
