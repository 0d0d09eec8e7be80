# A slow query returned an expired snapshot

Found by an independent model test of the query path. After more than 75 s, reading the returned snapshot gave 410.

**Cause.** The retention was renewed only with the answer, which cannot restore a snapshot.

**Fix.** The coordinator renews it after every fifth of the retention while the query runs. A query that names its
snapshot renews nothing, or a series of them would delay a purge for good.

**Cost.** A long query keeps its snapshot and all newer ones on disk until 75 s after its end.

**Test.** `a_running_query_retains_its_snapshot` in `crates/cluster/tests/data_plane/snapshots.rs`, and
`test_slow_query_returns_readable_snapshot` in `queries/test_snapshots.py`.
