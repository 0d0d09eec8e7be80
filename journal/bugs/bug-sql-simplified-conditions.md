# The optimizer changed conditions

**Found by** an independent test of SQL against PostgreSQL, and an independent test of the kinds of input that users of other systems have reported.

**How it showed.** `'click' = event_type` over `event_type = 'click'` counted 0. `NOT IN (..., NULL)` matched beside `IN`, an escaped backslash matched other rows, and a false condition kept the row of an aggregate.

**Cause.** Four rewrites of DataFusion ignore the order of operands, nulls, the escapes of `LIKE`, and the row of an empty input.

**Fix.** A guard keeps each from these cases.

**Cost.** None known.

**Test.** `test_reported_statements.py`, `test_condition_without_columns_removes_row_of_aggregate`.
