# A writer could not hand a report to a namespace together with its table

**Found by** an independent model that worked as an analyst.

**How it showed.** With `names.name`, the writer could not save it. With the table's full name, the advertiser could not run it.

**Cause.** The query was checked against the tables of the writer, but runs with those of its reader.

**Fix.** It is checked against the tables of the report's namespace.

**Limit.** A token without a row filter that runs such a report still gets its own tables of those names.

**Test.** `test_namespace_report_with_table.py`.
