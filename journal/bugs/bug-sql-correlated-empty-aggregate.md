# A correlated aggregate mishandled outer rows without matches

**Found by** an independent comparison of generated statements with PostgreSQL.

**How it showed.** Its constants were null, `HAVING` was ignored or removed no row, `count` was null, and `ROLLUP` lost its total.

**Cause.** DataFusion patched the expressions above a left join for some shapes only.

**Fix.** [The dependent join](../sql-rewrites.md) restores the row of an empty input directly above the aggregation, and then applies the other operators.

**Cost.** See [the design](../sql-rewrites.md#costs).

**Test.** `test_reduced_statements.py`, `correlated_rollup_loses_total_row`.
