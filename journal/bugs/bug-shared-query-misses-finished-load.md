# A query after a finished load missed it

Found by an independent model test of the query path. It joined an equal query that was still running on an older
snapshot.

**Cause.** A query may join any execution that is as new as the last snapshot that the node returned, and only queries
raised that bound. The command line waits with `GET /v1/cluster/snapshot`.

**Fix.** Every reply that names a snapshot raises it: the snapshot, the status, metrics, exports, pins and table lists.
Queries are also shared only if their time ranges are equal. Before, a query got the `now` and `today` of the first one.

**Cost.** Less sharing on a node whose status is polled, and none for a query that uses `now`.

**Test.** The two `a_query_does_not_join_*` in `crates/cluster/tests/data_plane/snapshots.rs`.
