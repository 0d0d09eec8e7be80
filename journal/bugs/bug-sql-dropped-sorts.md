# The optimizer removed or moved sorts

**Found by** an independent test of SQL against PostgreSQL, and an independent comparison of generated statements with PostgreSQL.

**How it showed.** `OFFSET` without `LIMIT` skipped arbitrary rows. `ORDER BY` lost keys above `ROLLUP`, `UNION ALL`, outer joins and a running `max`, and `LIMIT` changed a nested moving sum.

**Cause.** DataFusion's physical rules trusted wrong orderings and constants, and pushed sorts and limits too far.

**Fix.** Our own rule only adds the sorts that operators require, and trusts only orders that come from a scan or a sort.

**Cost.** See [the design](../sql-rewrites.md#costs).

**Test.** `test_sort_keys.py`, `test_optimizer_rewrites.py`, `test_reduced_statements.py`, `limit_truncates_nested_window`.
