# The column of `USING` was not first in `*`

**Found by** an independent test of SQL against PostgreSQL.

**How it showed.** `ORDER BY 1` sorted by another column.

**Cause.** DataFusion leaves it in the table whose alias sorts first.

**Fix.** The join is planned with those columns in front.

**Cost.** None known.

**Test.** `test_column_of_using_is_first_in_wildcard`.
