# Some time constants of a view follow the reader's zone

**Found by** an independent model's test of recent fixes.

**How it showed.** A calendar from `generate_series`, saved in Tokyo, counted 1,495 events in New York instead of 1,335. 0.5.0 has it too.

**Cause.** Constants are bound in the finished plan. A table function folds its arguments earlier, and a union or `lag` coerces later.

**Fix.** The arguments of `generate_series` are bound while that relation is planned. In the plan, a constant is also bound as the default of `lag` or `lead`, as an item of an array, and
in a column of `UNION`, `INTERSECT` or `EXCEPT` that any operand makes a `timestamptz`.

**Test.** `test_view_time_constants.py`.
