# Operands lost digits or their zone in their common type

**Found by** the generator of expressions.

**How it showed.** `CASE ... THEN 100.0 ELSE '2.25' END` gave 2.3. `coalesce(date, timestamptz) AT TIME ZONE 'UTC'` converted in the wrong direction. `percentile_disc` of integers was a float, whose quotient was not truncated.

**Cause.** DataFusion casts a quoted constant to the scale of the other operand, and prefers a local time. We had corrected the rules for operators, `CASE` and `IN` separately.

**Fix.** `functions/common_types.rs` has one rule for all places that unify operands. `percentile_disc` keeps the type.

**Test.** `postgres_answers.sql`.
