# One hung disk fills the other nodes' disks

**Found by** an independent model test of the core.

**How it shows.** One follower's `fsync` stops returning under a live feed. The two healthy disks of 165 MiB were full after about
400 s, and every batch then got 429. Release 0.3.0 does the same. With that node killed instead, writes continue.

**Cause.** The node goes on reporting, so it never counts as lost, and `plan_log_floor` waits for its `durable_sequence` without a bound.

**Fix.** The disk counts its syncs. If one is in progress, none has returned for 60 polls of a second, and the cluster still commits,
the node leaves service as it does for a failed sync. It then counts as lost after the repair delay, and restarts once a test write succeeds.

**Rejected.** A limit on one sync would strike the slow sync of a large file. A limit on elapsed time would strike a paused process.
Without the condition on commits, a stall of shared storage would take out every node, and with them the queries.

**Cost.** The log still grows for that minute and the repair delay. If the disks of a whole replica group hang while others commit, its
queries fail instead of being answered at an old snapshot.

**Second find.** The first fix counted only syncs, and an independent model test of it made `write` hang instead. Appends and changes of
names now have counters of their own; a shared one would take a write to the page cache for progress.

**Tests.** `a_disk_hangs_only_if_an_operation_does_not_return_while_the_cluster_commits`, `hung_disk_fills_other_disks` and
`hung_write_fills_other_disks`.
