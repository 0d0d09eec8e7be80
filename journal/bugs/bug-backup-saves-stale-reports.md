# A backup that failed over to an isolated node lacked reports

Found by an independent model test of earlier leads.

**Cause.** Without a quorum, the lists of reports and dashboards come from the node's own state.

**Fix.** Both lists take `require_quorum`, like the dataset itself, and backups and restores pass it.

**Test.** `checks/regressions/operations/test_backup_of_stale_reports.py`.
