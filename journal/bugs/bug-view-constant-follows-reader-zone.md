# Some time constants of a view follow the reader's zone

**Found by** an independent model's test of recent fixes.

**How it showed.** A calendar from `generate_series`, saved in Tokyo, counted 1,495 events in New York instead of 1,335. 0.5.0 has it too.

**Cause.** Constants are bound in the finished plan. A table function folds its arguments earlier, and a union or `lag` coerces later.

**Open.** Not attempted. Constants would have to be bound while each relation is planned. A constant with an offset is right.

**Test.** `test_view_time_constants.py`, an expected failure.
