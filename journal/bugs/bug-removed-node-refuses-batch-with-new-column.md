# A removed node refused each batch with a new column

**Found by** an independent model test of [schema changes in commits](bug-refused-batch-leaves-added-column.md). A removed node that still
ran forwarded plain batches, and answered 503 to the others.

**Cause.** The entry node wrote such a batch itself, but only a member that is up can open a lease.

**Fix.** A node that is not up builds the schema change and sends it to a writer with the batch. Both still commit in one command.

**Cost.** That writer cannot rebuild a stale change, so a concurrent new column fails the attempt.

**Test.** `removed_node_refuses_batch_with_new_column`.
