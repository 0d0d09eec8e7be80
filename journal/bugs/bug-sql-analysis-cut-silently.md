# `analysis()` and `report()` did not say that a limit had removed rows

**Found by** an independent model test of SQL.

**How it showed.** A sum over a report with a `limit` looked like the total.

**Cause.** The relation was built as if the query had no limit of its own.

**Fix.** It has the column `is_truncated`, and the statement gets a warning, since an aggregate hides that column.

**Cost.** `SELECT *` of such a query has one more column.

**Test.** `test_truncated_analysis.py`.
