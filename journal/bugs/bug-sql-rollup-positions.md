# `ROLLUP (1, 2)` failed

**Found by** an independent test that followed an analyst's week.

**How it showed.** The error spoke of `Int64(1)`.

**Cause.** DataFusion resolves positions only outside grouping sets.

**Fix.** They are replaced in the syntax tree.

**Cost.** None known.

**Test.** `test_rollup_ordinals.py`.
