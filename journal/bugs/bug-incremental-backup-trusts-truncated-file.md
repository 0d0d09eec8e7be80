# An incremental backup succeeded beside an empty file of its chain

Found by an independent model test of earlier leads. Every later backup of the chain referred to that file, and none restored.

**Cause.** Only the name of the file was compared.

**Fix.** An index has the size of each file, and a file of another size is copied again. The sizes are compared once more before the manifest is written.

**Cost.** The indexes of 0.5.0 have no sizes, so the first backup that continues such a chain reads its files. Damage that keeps a file's size is still found only by a restore.

**Test.** `checks/regressions/operations/test_backup_beside_truncated_file.py`.
