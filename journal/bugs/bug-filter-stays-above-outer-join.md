# A `WHERE` on the nullable side of an outer join did not reach the scan

**Found by** an independent comparison with PostgreSQL and release 0.5.0.

**How it showed.** `campaigns LEFT JOIN ads ... WHERE event_type = 'click'` was refused at 2.5 million events, for moving too many rows.

**Cause.** The shortened list of optimizer rules lacked `EliminateOuterJoin`.

**Fix.** The filter pushdown applies that rule at each join. A left join directly with an aggregation, the form of a correlated aggregate, is exempt: its condition could divide by zero in a group that no outer row has.

**Cost.** Not measured.

**Test.** `test_outer_join_filter.py`, `test_condition_placement.py`.
