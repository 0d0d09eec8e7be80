# Two inner joins shared one rule for nulls

**Found by** an independent comparison of generated statements with PostgreSQL.

**How it showed.** With one join on `=` and one on `IS NOT DISTINCT FROM`, a count was 3,817 for 4,450.

**Cause.** DataFusion flattened the joins, and gave all the top one's rule.

**Fix.** `IS NOT DISTINCT FROM` becomes a hash key only after the optimizer has run.

**Cost.** See [the design](../sql-rewrites.md#costs).

**Test.** `test_each_inner_join_keeps_its_null_equality`.
