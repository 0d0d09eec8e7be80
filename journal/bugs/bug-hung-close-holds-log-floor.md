# A hung `close` held the log floor

**Found by** an independent model test of the detection of hung disks. One `close` of a run blocked. After 100 s the node was still up,
and the log had every segment since.

**Cause.** `DiskCounters` did not count the drop of the file in `LocalFile` or `LocalReader`, nor the `fadvise` calls that prefetch
and evict pages. Counting each kind of operation had missed one three times.

**Fix.** Both now own a `CountedFile`, which lends its descriptor only to a counted operation and counts its own drop.

**Not chosen.** A bound on a replica's progress cannot tell a hung disk from overload or a long load, which affect all replicas at once.

**Cost.** Two atomic additions for each `close` and `fadvise`. The close of a file over 32 MiB may take six minutes, like its sync.

**Tests.** `hung_close_holds_log_floor` and `closing_a_file_counts_as_an_operation`.
