# `LEFT JOIN LATERAL` evaluated `random()` once for each column

**Found by** an independent comparison with PostgreSQL and release 0.5.0.

**How it showed.** A row had some of the right side's columns, and null for the others.

**Cause.** Without `FROM`, the join becomes one `CASE` for each column, each with a copy of the condition.

**Fix.** A volatile condition becomes a column first.

**Cost.** One more projection for such a statement.

**Test.** `test_condition_placement.py`.
