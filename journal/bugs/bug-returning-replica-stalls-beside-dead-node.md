# A replica that missed a load does not catch up while any other member is down, once the load's holders have left

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the returned node is `up` without the load, and every partition stays under-replicated.

**Cause:** `may_lack_next_commit` (crates/cluster/src/replica/recovery.rs) allows that copy only after `FetchError::Missing`.
The fetch (load/staged/fetch.rs) asks every member, also those that are down, and one failed call makes it `FetchError::Failed`.

**Fix:** if the live nodes of the partition have answered, the error is `FetchError::Unavailable`, which also allows the copy. It is not
`Missing`, which would fail a commit for good and let `abandon-data` record a loss. A member that is down gets the short timeout.

**Cost:** a replica may copy a whole store although the holder of the rows would have returned.

**Test:** `checks/regressions/availability/returning_replica_stalls_beside_dead_node.py`, and
`a_replica_that_missed_a_load_copies_a_peer_while_another_member_is_down` in `crates/cluster/tests/data_plane/membership.rs`.
