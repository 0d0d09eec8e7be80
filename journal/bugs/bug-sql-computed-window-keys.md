# Some computed keys failed with a dump of the plan

**Found by** the generator of nested statements.

**How it showed.** A window partitioned by a comparison of rows failed the check of its order. `string_agg(DISTINCT subquery ORDER BY subquery)` failed too.

**Cause.** DataFusion did not recognize the expression in the order of its own sort. Each copy of the subquery became another stage.

**Fix.** Those operands become columns first.

**Test.** `postgres_answers.sql`.
