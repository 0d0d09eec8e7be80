# An earlier release restored a newer backup with other values

Found by an independent model test of the operator's tools. Release 0.2.0 restored a cost of 0.0000004 as 0 and dropped a
report, with exit status 0.

**Cause.** The manifest still had version 1, although backups had gained decimal places, tables and reports.

**Fix.** The manifest has version 2, which earlier releases refuse. Backups that 0.3.0 has written keep version 1.

**Test.** `checks/regressions/cluster/old_release_restores_new_backup_lossily.py`, which needs a build of 0.2.0.
