# `INTERSECT` kept the type of its first operand

**Found by** statements written to check the new planner.

**How it showed.** Half of `101 INTERSECT 101.0` was 50.

**Cause.** DataFusion plans it as a semi join.

**Fix.** As an item of `FROM`, its integers get the type of the fractions in the other operand.

**Cost.** None known.

**Test.** `postgres_answers.sql`.
