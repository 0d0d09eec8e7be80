# A paused node denied a re-created dataset

Found by an independent model test of tables and access. Valid requests got 404, which clients do not retry.

**Cause.** The node resolved the name in its stale state, and kept the id of the dropped dataset.

**Fix.** After a 404 or 410, a query or a pin refreshes the state, and runs again if the name has another id. A load
resolves the name in a fresh state.

**Cost.** One read of the catalog for each such error, and for each table that is put.

**Test.** `a_query_that_resolved_a_dropped_dataset_reads_its_successor` in
`crates/cluster/tests/data_plane/snapshots.rs`.
