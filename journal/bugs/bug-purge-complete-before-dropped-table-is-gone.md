# A purge was complete before a dropped table was gone

Found by an independent model test of tables and access. `purge-status` for the sequence of `table drop` was complete with
every row on disk.

**Cause.** That commit only ends the table's range of snapshots. Its storage dataset is dropped by a later commit, once those
snapshots have expired.

**Fix.** The status is pending while such a table is stored. The later drop is recorded as part of the earlier sequence, so
the status also waits for its files and Raft entries.

**Test.** `a_dropped_or_replaced_table_leaves_every_file` in `crates/cluster/tests/data_plane/purges.rs`.
