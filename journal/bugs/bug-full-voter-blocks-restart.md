# One full disk blocked the restart of other voters

**Found by** an independent model test of voter generations (5fb327ae), which caused it. No release has it.

**How it showed.** With 0 free bytes on one of three nodes, no node became ready after a restart of the cluster.

**Cause.** A voter without a restart record waits until every other voter has saved its generation, and `write_atomic` needs a new block.

**Fix.** Each voter preallocates `catalog/generations-0` and `-1`, one block each, when it opens its log. A save overwrites the one with the
lower version in place (`Disk::overwrite_file`). Counting a voter that has not saved the generation was not built: it would forget the
generation in a restart, and could then form a quorum with the superseded process.

**What remains.** The wait still occurs if the overwrite fails: on a read-only disk, a full copy-on-write file system,
or a disk that has had no free block since before the upgrade to 0.4.0. `full_voter_blocks_upgrade` shows the last; the others follow from the code.

**Tests.** `full_voter_blocks_restart`, and `voter_with_a_full_disk_saves_the_generation_of_a_restarted_voter`.
