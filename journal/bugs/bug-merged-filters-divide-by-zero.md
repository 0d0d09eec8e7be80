# An outer filter divided the rows that an inner filter excludes

**Found by** an independent comparison with PostgreSQL and release 0.5.0.

**How it showed.** `SELECT * FROM (SELECT 100 / bid AS u FROM ads WHERE bid <> 0) t WHERE u > 3` failed.

**Cause.** The optimizer merges the two filters after the planner has guarded the divisors.

**Fix.** The merge guards the divisors of the outer filter with the terms of the inner one.

**Cost.** A `CASE` for each such divisor.

**Test.** `test_condition_placement.py`.
