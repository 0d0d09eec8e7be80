# A filter on `user_id` did not reach the scan of a correlated subquery

**Found by** an independent comparison with PostgreSQL and release 0.5.0.

**How it showed.** One user's `EXISTS` scanned the whole dataset.

**Cause.** The planner puts plain conditions below the join, and the optimizer transfers only those above it to the other operand.

**Fix.** Comparisons of a correlated column with constants are repeated above the join. The pushdown merges the two copies.

**Cost.** Not measured.

**Test.** `test_condition_placement.py`.
