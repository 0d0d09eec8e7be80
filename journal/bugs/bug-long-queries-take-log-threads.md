# Thirty long queries took the quorum away

**Found by** a reading of the code, and confirmed by an independent test of the limits.

**How it showed.** On two-core nodes, 30 funnels of 15 callers made live batches fail with 503 and a `timeline` hang until they had ended.

**Cause.** Each running scan held a thread of the one blocking pool, which also synced segments and the Raft log and parsed queries. After 0.5 s without a
start, the limit of eight scans let every waiting scan run.

**Fix.** The syncs of the log and the waits of scans have a pool each. In a stall, scans start one at a time. Raft and heartbeats, proposals, live batches
and all other traffic use four separate connections.

**Cost.** Up to two more connections to a peer. A scan behind many long ones of the same rank waits 0.1 s for each.

**Tests.** `resources/test_scans_exhaust_blocking_pool.py`, and `a_stall_starts_one_scan_at_a_time`.
