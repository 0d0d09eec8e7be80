# A replica that missed a load does not catch up while any other member is down, once the load's holders have left

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the returned node is `up` without the load, and every partition stays under-replicated.

**Cause:** `may_lack_next_commit` (crates/cluster/src/replica/recovery.rs) allows that copy only after `FetchError::Missing`.
The fetch (load/staged/fetch.rs) asks every member, also those that are down, and one failed call makes it `FetchError::Failed`.

**Open.** No fix has been attempted.

**Test:** `checks/regressions/availability/returning_replica_stalls_beside_dead_node.py`, which is expected to fail.
