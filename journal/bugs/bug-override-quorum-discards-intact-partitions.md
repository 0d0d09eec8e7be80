# An override discarded the stores that were ahead of the surviving log

Found by an independent model test of the operator's tools. After `override-quorum` from a log that lacked one commit,
healthy nodes dropped their stores, and `abandon-data` then deleted half of all events.

**Cause.** A store with an unknown epoch was treated like a damaged one. Recovery could only copy a peer, all peers had
diverged alike, and a replica without a store reported that it lacked everything.

**Fix.** The catalog records each override with the snapshot that was published. A store's directory names the override
after which it was created, and its manifest keeps the hashes of its retained epochs. A store of an earlier history is
frozen and kept. The replica continues in a new store that links its files and ends at the newest snapshot that is
known to be common: the published one, or a later one whose hash matches. If that snapshot has expired, the partition
waits for `abandon-data`, which continues from the newest snapshot of the best store. The leader ignores reports that
predate the override, since they could publish or truncate commits that no store has applied.

Rewinding to the end of the surviving log would be unsound: its tail may never have been committed, so the lost history
may have other commits there. Runs identify a property by its index, so a replica first restores the properties that
its runs have from the lost history.

**Cost.** An override takes one sequence. Every store is then relinked and flushed, and its old directory stays until
every partition is durable again. Manifests gain a sequence and a hash per retained epoch.

**Limit.** Stores that the lost history split are [joined only within one node](bug-override-does-not-join-split-stores.md).

**Test.** `crates/cluster/tests/data_plane/overrides.rs`, `a_store_continues_from_an_earlier_snapshot_with_other_commits`
in the storage tests, and `an_override_from_an_old_log_keeps_the_partitions_of_the_other_nodes` in the simulation.
