# `abandon-data` deleted a replica that was one batch behind

Found by an independent model test of the operator's tools. The loss said "all commits", and the intact store was
deleted.

**Cause.** A store below the log floor was dropped, and a loss could not name an interval.

**Fix.** The store is kept. A loss can name an interval and the snapshot from which the replicas continue, which begins a
new history for that range. A partition without any store keeps the commits that the log still has, too. If the interval
may contain a deletion, the command refuses and names the directory, because erased users would return.

The first version recorded the interval again when the command was repeated before the replica had continued.

**Cost.** A new variant in the catalog's format. Snapshots that had lost events can no longer be read.

**Test.** `a_replica_below_the_log_floor_loses_only_the_commits_that_it_lacks` and
`a_replica_that_lacks_an_erasure_is_neither_used_nor_deleted`.
