# A compaction succeeded although a live replica had failed

**Found by** an independent model test.

**How it showed.** With the connection between two followers rejected, `POST D/compact` gave 200, and one of them kept its delta.

**Cause.** One compacted replica of each hash range sufficed, and the errors of the others were dropped.

**Fix.** The request fails with the error of any replica that is up, and names its node. It first waits for one RPC timeout, in
which a node that has just died is declared down. The target of a move is not yet a replica, and does not count.

**Cost.** A compaction fails while a live replica is unreachable or has no room. The other replicas are compacted all the same.

**Test.** `a_compaction_fails_for_a_live_replica_without_room_but_not_for_a_dead_one` in `crates/cluster/tests/data_plane/membership.rs`.
