# Equal sets gave different lists

**Found by** statements written to widen the generators.

**How it showed.** `string_agg(DISTINCT channel, ',')` gave `video,social` where PostgreSQL gives `social,video`, so grouping by it could split a set.

**Cause.** The values came in the order of a hash table. PostgreSQL does not promise an order, but always sorts.

**Fix.** Such a call gets an `ORDER BY` of its argument.

**Test.** `postgres_answers.sql`.
