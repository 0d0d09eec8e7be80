# A restore stopped at the quota of one owner

Found by independent model tests of the operator's tools. A change of owner is exempt from the quotas, so one owner can have over 200 tables or
100 dashboards. No backup of such a dataset restored.

**Cause.** A restore creates each of them anew.

**Fix.** The two commands have a flag `is_restored`, which only a writer's request sets, and which old logs lack. A writer could already exceed both quotas.

**Tests.** `test_restore_table_quota.py` and `test_restore_dashboard_quota.py` in `checks/regressions/operations`.
