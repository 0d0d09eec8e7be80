# An override from an old log deleted the only copies of events

Found by an independent model test of the leads. Healthy nodes deleted their run files within seconds.

**Cause.** The surviving log began before the dataset, so an empty store was opened to replay it, and counted as healthy.
The lost history had deleted the files of that log.

**Fix.** The replica [continues from its old store](bug-override-quorum-discards-intact-partitions.md). A directory of an
earlier history stays until the log floor passes the override, also if the placement no longer assigns it. A store that
stalls on a commit of the surviving log is replaced by a copy of a peer that has it.

**Test.** `stores_are_kept_although_the_surviving_log_begins_before_their_dataset`,
`a_replica_copies_a_peer_if_the_lost_history_has_deleted_the_files_of_the_log` and
`stores_that_only_the_lost_placement_assigned_are_not_deleted`.
