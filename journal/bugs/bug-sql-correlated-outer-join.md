# A correlated filter moved above an outer join

**Found by** an independent test of the kinds of input that users of other systems have reported.

**How it showed.** `EXISTS` over a `LEFT JOIN` found 0 users for 2.

**Cause.** DataFusion moved it through any join.

**Fix.** In [the dependent join](../sql-rewrites.md), it becomes a condition of that join.

**Cost.** See [the design](../sql-rewrites.md#costs).

**Test.** `correlated_filter_moves_above_outer_join`.
