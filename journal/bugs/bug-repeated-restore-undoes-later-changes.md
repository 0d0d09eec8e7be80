# A repeated restore set the time to live again, and brought back views and dashboards

Found by an independent model test of the operator's tools. With `--with-time-to-live`, it deleted events that were loaded since.

**Cause.** Those steps followed the commit, and ran whether or not it was new.

**Fix.** Views and dashboards precede the commit, like tables and reports. Views follow the last file, since those of an abandoned restore
would outlast its dataset (`test_interrupted_backup.py`). The time to live is set only by the command that has committed.

**Cost.** Repeating a restore with `--with-time-to-live` no longer sets it. The warning names the command that does.

**Tests.** `test_repeated_restore.py` and `test_restore_time_to_live.py` in `checks/regressions/operations`.
