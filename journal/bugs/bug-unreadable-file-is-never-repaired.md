# A node with an unreadable catalog file never rejoined

Found by an independent model test of disks and clocks. With `EIO` on reads of the Raft log or the checkpoint, the process exited
at every start. With it on `idle-stores.0`, the node restarted itself without end.

**Cause.** Only the readers of runs and segments counted `EIO` as damage.

**Fix.** These files count as corrupt then: the leader supplies a new log, and the other copy of the idle list applies.

**Tests.** `unreadable_raft_files_are_replaced` in `crates/catalog/tests/cluster/recovery.rs`, and a third case of
`a_sole_node_reopens_idle_stores_below_the_log_floor_even_if_one_record_is_damaged`.
