# A reused prepared statement cast its result to earlier types and names

**Found by** an independent model test of SQL.

**How it showed.** JDBC got 3 for 3.45 from the sixth execution, and swapped columns after a table was replaced.

**Cause.** Rows were cast by position to the last description.

**Fix.** Names must be equal. A column of the same protocol type is sent as it is, and a number is converted only if that changes no value. Otherwise the error is PostgreSQL's, on which drivers prepare again.

**Test.** `test_prepared_statements.py`, `test_asyncpg_prepares_again_when_columns_change`.
