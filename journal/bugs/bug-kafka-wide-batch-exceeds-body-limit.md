# Small messages made a body that the nodes refused

Found by an independent model test of connectors.

**How it showed.** Messages that each set one of 300 properties stopped the consumer with status 413 at every start.

**Cause.** A batch was limited by its messages and their bytes, but its Arrow body has every used property in every row.

**Fix.** A batch of more than 4 million cells is halved, and each half commits with its own offsets. So is a batch that
the nodes refuse as invalid or too large, and a single refused message is invalid.

**Cost.** A batch is parsed again after each halving.

**Test.** `messages_with_many_sparse_properties_are_committed` in `crates/userseq/tests/commands/consume/faults.rs`.
