# Keys of `GROUP BY` and `ORDER BY` were dropped or added

**Found by** an independent test of SQL against PostgreSQL, and an independent comparison of generated statements with PostgreSQL.

**How it showed.** `DISTINCT user_id` after `unnest` gave 19,965 rows for 899, and `ROLLUP` returned duplicates in place of subtotals.

**Cause.** DataFusion kept a subquery's unique key through `unnest`, joins and casts.

**Fix.** Items of `FROM` have no functional dependencies, and no remaining rule can use one.

**Cost.** See [the design](../sql-rewrites.md#costs).

**Test.** `test_optimizer_rewrites.py`, `test_reduced_statements.py`.
