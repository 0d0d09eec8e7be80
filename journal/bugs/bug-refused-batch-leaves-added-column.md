# A failed batch left its columns and types

**Found by** the project's review of types (`bug-failed-write-leaves-widened-type.md`).

**Cause.** `ExtendDataset` and `WidenDataset` preceded the commit. Looking up the key and the offsets first, as an earlier fix did, left races
and every other failure.

**Fix.** Such a batch gets a segment of its own. One new command, `CommitWithSchema`, commits it and, unless the batch is void, changes the
schema. Its names are compared just before the proposal, and again if that is stale, so a feed that adds other columns does not make a large
batch start again. A conflicting spelling or type rejects the segment, and the batch is parsed with the new schema.

**Cost.** The entry node writes such a batch itself, without a group commit. It is parsed once less.

**Unchanged.** `ingest --add-columns` declares the columns of all its files with a `PUT`, before its first batch.

**Tests.** `refused_batch_leaves_added_column` and `of_concurrent_batches_with_one_key_only_the_committed_one_adds_its_column`.
