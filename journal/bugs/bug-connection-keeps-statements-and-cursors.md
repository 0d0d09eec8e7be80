# An idle connection held all query memory

**Found by** an independent model test of SQL.

**How it showed.** Four committed cursors kept 500 MB from other callers, and 6,000 deallocated statements took 1.5 GB.

**Cause.** The protocol library closes only the unnamed portal, and has no bound on statements. `DEALLOCATE` did nothing, and a result kept all charges of its statement.

**Fix.** The connection keeps both itself, charged to a share of their caller. Transactions close portals, and rows are encoded as they are sent. A result keeps only its rows charged, and unread ones yield to other queries beyond a quarter of the query memory.

**Cost.** A client that pauses for 5 s in a large result can get an error while the node lacks memory.

**Test.** `test_portals.py`, `test_idle_cursors_yield_memory_and_say_so`, `test_prepared_statements_of_caller_are_bounded_until_deallocated`.
