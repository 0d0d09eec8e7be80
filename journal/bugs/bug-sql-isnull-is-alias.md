# `ISNULL` was an alias

**Found by** statements written to widen the generators.

**How it showed.** `SELECT bid ISNULL` returned the bids.

**Cause.** The parser knows `NOTNULL`, but not `ISNULL`.

**Fix.** Our dialect parses the operator.

**Test.** `postgres_answers.sql`.
