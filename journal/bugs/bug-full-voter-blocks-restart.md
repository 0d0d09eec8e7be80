# One full disk blocked the restart of other voters

**Found by** an independent model test of voter generations (5fb327ae), which caused it. No release has it.

**How it showed.** With 0 free bytes on one of three nodes, no node became ready after a restart of the cluster.

**Cause.** A voter without a restart record waits until every other voter has saved its generation, and `write_atomic` needs a new block.

**Fix.** Each voter preallocates `catalog/generations-0` and `-1`, one block each, when it opens its log. A save overwrites the one with the
lower version in place (`Disk::overwrite_file`). Counting a voter that has not saved the generation was not built: it would forget the
generation in a restart, and could then form a quorum with the superseded process.

**What remained until 0.6.0.** The wait still occurred if the overwrite failed: on a read-only disk, a full copy-on-write file system,
or a disk that had no free block at an upgrade, where the node did not even start. Such a voter now
[reports its log without saving anything](../catalog-voter-recovery.md#continuing-without-a-voter).

A second cause was found by reading, and confirmed by a test. If the full voter had the most advanced log, the others supported no candidate behind it,
and it could not campaign. They now copy the missing entries.

**Tests.** `full_voter_blocks_restart`, and `voter_with_a_full_disk_saves_the_generation_of_a_restarted_voter`.
Also `crates/catalog/tests/cluster/read_only.rs`, `test_cluster_restarts_beside_voter_with_read_only_disk` and `test_upgrade_completes_beside_voter_with_full_disk`.
