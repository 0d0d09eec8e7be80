# A moving sum of floats kept a remainder

**Found by** statements written to widen the generators.

**How it showed.** The sum of a frame of zeros was not 0 after other values had left it.

**Cause.** The window subtracted each row that left, as for [deviations](bug-sql-moving-deviation.md).

**Fix.** Sums and means of floats use the same queue of states.

**Test.** `postgres_answers.sql`.
