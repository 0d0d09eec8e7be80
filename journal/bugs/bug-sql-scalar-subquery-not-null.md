# A scalar subquery without rows was taken for not null

**Found by** our generator of nested statements.

**How it showed.** A statement failed with "declared as non-nullable but contains null values". The simplifier reads the same flag for `IS NULL`.

**Cause.** DataFusion gives the subquery the nullability of its column.

**Fix.** A function that the optimizer cannot see through wraps each one.

**Cost.** None known.

**Test.** `postgres_answers.sql`.
