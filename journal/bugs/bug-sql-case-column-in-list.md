# A subquery's `CASE` column in a list of `IN` is a constant (open)

**Found by** an independent test of the changes to SQL.

**How it shows.** `channel IN (source, 'a', 'b', 'c')` matches 0 rows instead of 17,111 if a `WITH` query computes `source` with `CASE`. With a constant on the left, two items suffice. In the select list, 0.5.0 was right.

**Cause.** [The earlier fix](bug-sql-case-in-list.md) skips items that are columns, and runs before the optimizer, which replaces such a column by its definition.

**Test.** `test_case_column_in_list.py` (xfail).
