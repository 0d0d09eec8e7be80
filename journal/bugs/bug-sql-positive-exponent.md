# `1e2` could be 10

**Found by** the generator of expressions.

**How it showed.** `round(1e2, 0)` was 10, and `1e3 * bid` panicked in a debug build.

**Cause.** The constant became a decimal with a negative scale, which several functions mishandle.

**Fix.** The digits are written out before planning.

**Test.** `postgres_answers.sql`.
