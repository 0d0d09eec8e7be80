# A complete purge became pending again

Found by an independent model test of an analyst's week. Loading and dropping another dataset was enough.

**Cause.** The check counted all garbage, the newest redacted index, and the last deletion of each dataset, whatever the
requested sequence.

**Fix.** Each deletion has a recorded scope: the highest id, its redacted index and the dataset's previous deletion. Garbage
segments and the files of older datasets cannot be told apart that way, so a node waits up to 2.5 s for their removal before
it reports them.

**Cost.** One record per deletion in the catalog, for a day. A node that is down, or that copies a store which is not purged
yet, is still pending again.

**Test.** `a_complete_purge_stays_complete_during_later_writes_and_deletions` in `crates/cluster/tests/data_plane/purges.rs`,
and `only_a_repeated_erasure_extends_the_scope_of_a_deletion` in `crates/catalog/src/state/purges.rs`.
