# `greatest` of intervals lost their months

**Found by** the generator of expressions.

**How it showed.** `greatest(interval '1 month', '1 day')` was 720 hours.

**Cause.** Our correction of the comparison returned the lengths that it compared. So did `least` and `nullif`.

**Fix.** They return the chosen operand. The aggregates `min` and `max` still return its length.

**Test.** `postgres_answers.sql`.
