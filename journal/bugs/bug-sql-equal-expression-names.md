# Columns and expressions with one name were confused

**Found by** an independent comparison of generated statements with PostgreSQL, and an independent test that followed an analyst's week.

**How it showed.** A correlation used another table's column, `ORDER BY timestamp` sorted by `timestamp::date`, and `count(DISTINCT timestamp::date), count(DISTINCT timestamp)` failed.

**Cause.** DataFusion identifies expressions by names that omit casts, parentheses and sometimes tables.

**Fix.** A label distinguishes them while the statement is planned, and each column then gets a unique name.

**Cost.** See [the design](../sql-rewrites.md#costs).

**Test.** `test_reduced_statements.py`, `test_expressions_that_differ_by_cast.py`.
