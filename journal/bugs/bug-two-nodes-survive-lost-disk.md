# The docs disagreed on whether two nodes survive a lost disk

**Found by** a model's comparison of the documents.

**Result.** The stronger promise holds. With either directory emptied just after a load and a batch, `override-quorum` resumed the
cluster with every event, and recorded no loss. Each commit is synced on both nodes, and both are voters. The guarantees now say so.

**Test.** The script.
