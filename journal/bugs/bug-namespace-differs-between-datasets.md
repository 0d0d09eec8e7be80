# After a rename, a token could not read its own audience in SQL

**Found by** an independent model's test of recent fixes.

**How it showed.** The filter's property was renamed in two datasets, of which one had objects under the old spelling. Likewise, a saved report hid the views of a token that had nothing else.

**Cause.** HTTP chose the namespace for each dataset, and SQL once for all.

**Fix.** A dataset without objects under any spelling takes the namespace that SQL uses.

**Test.** `test_namespace_differs_in_sql.py`, `test_view_splits_namespace.py`.
