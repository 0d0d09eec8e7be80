# A purge was complete while an uncommitted load had the user

Found by an independent model test of tables and access. The id was in the load's staged slices and prepared runs on every
node.

**Cause.** The check looked only for slices that were already garbage.

**Fix.** The catalog records the highest id at each deletion, which tells the loads that began earlier. While one of the same
dataset is uncommitted, or one of a user table for an erasure, the status is pending and names it. After an abort it waits
for the slices and the prepared runs. The leader aborts such a load 12 hours after the deletion.

**Not chosen.** Removing the rows from the slices would change an acknowledged part. Searching the slices needs the ids,
which the catalog must forget. **Cost.** A load delays the status even if it has no deleted row. With a time to live, a load
can be aborted once it has been open for 12 hours.

**Test.** `an_earlier_uncommitted_load_keeps_the_purge_pending_until_it_is_aborted` in
`crates/cluster/tests/data_plane/purges.rs`, and
`only_earlier_loads_that_may_have_deleted_rows_block_a_purge_and_become_overdue` in `crates/catalog/src/state/purges.rs`.
