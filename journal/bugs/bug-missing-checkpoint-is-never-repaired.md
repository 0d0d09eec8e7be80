# A voter without its checkpoint restarted forever

Found by an independent model test of the operator's tools. With `catalog/raft/checkpoint` deleted, the node stayed down and kept restarting.

**Cause.** A missing file counted as "no checkpoint yet". Raft noticed the gap later, in a task that does not discard a corrupt log.

**Fix.** A log whose purged prefix the checkpoint does not cover is corrupt when it is opened, so the leader supplies a new one.

**Test.** `missing_checkpoint_is_replaced` in `crates/catalog/tests/cluster/recovery.rs`.
