# Every backup failed beside a cut-off node

Found by an independent model test of the operator's tools. With the first node in `--url` cut off, `backup` and `export`
ended with a false "pin has expired".

**Cause.** A pin needed no quorum, so that node pinned only itself. The next request failed over to nodes without the pin.

**Fix.** Creating a pin [needs a quorum](bug-backup-takes-snapshot-of-cut-off-node.md), so the client fails over before it has one.

**Test.** `checks/regressions/availability/backup_fails_beside_cut_off_node.py`.
