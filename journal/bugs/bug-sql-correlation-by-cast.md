# A subquery correlated by `timestamp::date = day` multiplied the outer rows

**Found by** an independent test of SQL against PostgreSQL.

**How it showed.** A daily total came once for each timestamp of the day: 2,808 rows for 15.

**Cause.** DataFusion moved the equality above the aggregation, and grouped by the column without its cast.

**Fix.** In [the dependent join](../sql-rewrites.md), the whole inner expression becomes the key.

**Cost.** See [the design](../sql-rewrites.md#costs).

**Test.** `test_aggregate_is_correlated_by_cast`.
