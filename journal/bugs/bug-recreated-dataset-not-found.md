# A paused node gave 404 for a load of a re-created dataset

**Found by** an independent model test of recorded histories.

**How it showed.** A slice of an open load got 404 from a node that had missed the re-creation of its dataset.

**Cause.** The node kept the id of the dropped dataset across its linearizable read.

**Fix.** It resolves the name again in the fresh state. Beginning a load resolves it in a fresh state at once.

**Cost.** One linearizable read to begin a load.

**Test.** `a_node_that_missed_the_recreation_of_a_dataset_begins_its_load` in `crates/cluster/tests/data_plane/loads.rs`.
