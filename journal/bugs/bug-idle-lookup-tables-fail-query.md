# Idle lookup tables got a lone query refused

**Found by** an independent model test of tables and access.

**Symptom.** The only running query got 503 `partition_unavailable`, because cached tables filled the memory for queries.

**Cause.** Tables were evicted every 10 s, not when a reservation failed. When every replica lacked memory, the error was that of
a lost partition.

**Fix.** Tables that no scan holds, and the outputs that are kept for later rounds, are
[evicted](bug-stalled-download-holds-query-memory.md) when a reservation needs their memory. A replica without memory makes the
error 429.

**Cost.** An evicted table is fetched again, and an evicted output is scanned again.

**Test.** `checks/regressions/availability/idle_lookup_tables_fail_query.py`; `only_a_table_that_no_scan_holds_is_evicted`;
`a_reservation_evicts_only_until_it_fits`.
