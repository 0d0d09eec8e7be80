# No backup restored after about 9,200 loaded files

Found by independent model tests of the operator's tools. `backup` succeeded, and every `restore` got 413. So did one load of 9,800 files, a
dataset with 1,000 sparse event types, and one with 2,000 long aliases.

**Cause.** The record of writes and the definition each travelled in one JSON request. That may have 1 MiB, and their own bounds allow 6 and 3 MB.

**Fix.** Both are sent in pieces whose size follows from those bounds. The cluster already merged them. A higher limit for the two routes was
shorter, but any token could then have sent bodies that no budget counts, and each would have been one Raft entry.

**Cost.** A restore makes three requests for a small definition, not one.

**Tests.** `test_restore_large_write_history.py` and `test_restore_large_definition.py` in `checks/regressions/operations`.
