# A re-created dataset answered its predecessor's snapshots

Found by an independent model test of the write path. A snapshot of 1,000 events later had 0, and a pinned export was
silently partial.

**Cause.** The name was resolved in the newest state, and a dataset's stores are empty at every snapshot before its
creation.

**Fix.** Queries, exports, pins, table lists and offsets refuse such a snapshot with 410. A drop has a sequence of its
own, so no snapshot belongs to both datasets. A read without a snapshot waits for the first one that has the dataset. An
export resolves its filter in the dataset that it reads.

**Cost.** The first read of a new dataset may wait for an epoch, and gets 503 after 5 s if publication has stalled.

**Test.** `a_recreated_dataset_refuses_the_snapshots_of_its_predecessor` in
`crates/cluster/tests/data_plane/snapshots.rs`.
