# Rows treated null as a value

**Found by** statements written to widen the generators.

**How it showed.** `(bid, channel) IS NULL` was never true, and `ROW(bid, channel) = ROW(1, 'a')` never null. `(a, b) IN (SELECT ...)` failed.

**Cause.** Only comparisons of parenthesized rows were expanded. The others became structs.

**Fix.** Each test of a row is expanded by column, or refused. `IN` is a join on all columns; for `NOT IN`, a nullable pair also matches if it is unknown.

**Test.** `postgres_answers.sql`.
