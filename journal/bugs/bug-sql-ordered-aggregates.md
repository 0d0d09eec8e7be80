# Ordered aggregates had another order

**Found by** an independent test of SQL against PostgreSQL.

**How it showed.** The total of `(array_agg(x ORDER BY timestamp))[1]` in a `ROLLUP` was not the first value, and `string_agg(DISTINCT ...)` was reversed beside a descending aggregate.

**Cause.** One sort of the input served all calls. It began with the group key, and some calls were reversed for it.

**Fix.** Each call sorts its own values.

**Cost.** Not measured. An index other than 1 keeps all values of the group.

**Test.** `test_total_of_rollup_follows_order_of_aggregate`, `test_distinct_aggregate_keeps_its_order`.
