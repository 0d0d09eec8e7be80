# A writer could not hand a report to a namespace together with its table

**Found by** an independent model that worked as an analyst.

**How it showed.** With `names.name`, the writer could not save it. With the table's full name, the advertiser could not run it.

**Cause.** The query was checked against the tables of the writer, but runs with those of its reader.

**Fix.** It is checked against the tables of the report's namespace.

A token without a row filter that ran such a report still got its own tables of those names. Clients fetch a report and send its query, which has no namespace, so the report's routes, its
dashboards and SQL's `report` now refuse it.

**Limit.** The workbench's editor opens a report from the list, and runs its query with the tables of its own token.

**Test.** `test_namespace_report_with_table.py`.
