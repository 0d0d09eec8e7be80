# `CASE` in a list of `IN` was a constant

**Found by** the generator of expressions.

**How it showed.** `5 IN (CASE WHEN is_mobile THEN 40 ELSE bid END, 1)` had one value for all rows.

**Cause.** DataFusion evaluates the items for no rows, and takes a scalar result for a constant.

**Fix.** A list with a computed item runs as `ANY` of an array. One of intervals is refused.

**Test.** `postgres_answers.sql`.
