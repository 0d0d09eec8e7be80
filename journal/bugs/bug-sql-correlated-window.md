# A window or `DISTINCT` in a correlated subquery ran over the wrong rows

**Found by** an independent test of SQL against PostgreSQL, and an independent test that followed an analyst's week.

**How it showed.** `row_number() = 1` in `LATERAL` gave 0 rows for 224, and `DISTINCT` below an inequality 69,353 for 9,875.

**Cause.** DataFusion moved the correlated filter above both operators.

**Fix.** In [the dependent join](../sql-rewrites.md), only equalities pass them, and become their keys.

**Cost.** See [the design](../sql-rewrites.md#costs).

**Test.** `test_window_has_only_rows_of_outer_row`, `test_lateral_distinct_removes_duplicates`.
