# remove-node hung on a refused load

**Found by** an independent model test of the operator's tools.

**How it showed.** The command waited for an hour without a message.

**Cause.** A refused commit leaves its load sealed, and only open loads were reported.

**Fix.** Every uncommitted load is reported.

**Cost.** None measured.

**Test.** `the_removal_of_a_node_names_the_sealed_load_that_holds_it` in `crates/cluster/tests/data_plane/loads.rs`.
