# A number in the `ORDER BY` of an aggregate sorts by an unrelated column

**Found by** a tester.

**How it showed.** `string_agg(event_id, ',' ORDER BY 1, event_id)` over a dataset was in the order of `user_id`, and so were `array_agg` and its items. In PostgreSQL the number is a constant. 0.5.0 has it too.

**Cause.** DataFusion plans a bare number there as the position of a column of the aggregate's input. In windows and `WITHIN GROUP` it does not.

**Fix.** The number is put in parentheses, which makes it a constant. Dropping the key would have accepted `array_agg(DISTINCT x ORDER BY 1)` without an order, which PostgreSQL refuses.

**Tests.** `sql/test_ignored_clauses.py`, `sql/postgres_answers.sql` and `sql/postgres_errors.sql`.
