# A subquery's `CASE` column in a list of `IN` is a constant

**Found by** an independent test of the changes to SQL.

**How it shows.** `channel IN (source, 'a', 'b', 'c')` matches 0 rows instead of 17,111 if a `WITH` query computes `source` with `CASE`. With a constant on the left, two items suffice. In the select list, 0.5.0 was right.

**Cause.** [The earlier fix](bug-sql-case-in-list.md) skips items that are columns, and runs before the optimizer, which replaces such a column by its definition.

**Fix.** Only a list of constants remains an `IN`. A short list with a column becomes `OR`, and any other becomes `ANY`. That also keeps DataFusion from intersecting two lists of columns as if they were constants.

**Test.** `test_case_column_in_list.py`, `postgres_answers.sql`.
