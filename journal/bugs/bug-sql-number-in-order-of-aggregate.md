# A number in the `ORDER BY` of an aggregate sorts by an unrelated column

**Found by** a tester.

**How it showed.** `string_agg(event_id, ',' ORDER BY 1, event_id)` over a dataset was in the order of `user_id`, and so were `array_agg` and its items. In PostgreSQL the number is a constant. 0.5.0 has it too.

**Cause.** Not traced. The results suggest that the planner takes the number for a position among the columns of the aggregate's input.

**Fix.** None yet.

**Test.** `sql/test_ignored_clauses.py`.
