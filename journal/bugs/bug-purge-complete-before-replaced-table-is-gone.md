# A purge was complete before a replaced table was gone

Found by an independent model test of leads from other tests. `purge-status` for the sequence of `table put` was complete
with the earlier rows on disk.

**Cause.** That of [a dropped table](bug-purge-complete-before-dropped-table-is-gone.md).

**Fix.** The same.

**Test.** `a_dropped_or_replaced_table_leaves_every_file` in `crates/cluster/tests/data_plane/purges.rs`.
