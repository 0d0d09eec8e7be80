# Subqueries that differed only in the arguments of a table function had one value

**Found by** an independent comparison with PostgreSQL and release 0.5.0.

**How it showed.** The ratio of two `analysis()` calls was 1.

**Cause.** The planner reuses the value of an equal subquery. DataFusion's equality of scans ignores their sources, and all calls of a function have one name.

**Fix.** Equal subqueries must also have the same source objects.

**Cost.** A subquery with a table function that is written twice runs twice.

**Test.** `test_equal_subqueries.py`.
