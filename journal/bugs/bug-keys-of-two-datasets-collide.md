# Different keys of two datasets were one key

**Found by** the simulation, during [an attempt to widen the fingerprint](bug-reused-key-passes-with-equal-fingerprint.md), and then reproduced
on 0.3.0: a batch with the key `00000` got the sequence of another dataset's batch, which had another key and the same events. A load got 409.

**Cause.** The dataset's id was the seed of XXH3, which XORs the seed into a short input. Two small ids cancel a difference between two keys.
Erasures and the other requests hash their whole content with a fixed seed, and were not affected.

**Fix.** The dataset is part of the hashed input. A batch also carries the key that 0.3.0 would have recorded, which the voters look up but
never record. A load of an earlier release is found by its old key only if it belongs to the requested dataset.

**First fix.** It hashed the id of a new dataset, which left out older datasets and all loads.

**Cost.** About 20 more bytes in the Raft log, and a second lookup, for each batch with a key.

**Limit** (`legacy_key_matches_other_dataset`). A batch's record of 0.3.0 names no dataset. The same record results from the key `00000` in one dataset
and from its twin in another, and only one of the two makes the next request a repeat. So for the hour that such records last, they
can match in another dataset that existed when they were written. Ignoring them would commit every retry across the upgrade again.

This shows only that the record cannot decide, not that no fix exists. The catalog knows the dataset of a sequence until the log floor
passes it, and the replicas know whether the dataset has the batch's events, unless they were deleted since. Asking them would settle
most cases with equal events, but not the 409 for other events. That was not built.

**Tests.** `crates/catalog/src/state/idempotency.rs`, and the script `keys_of_two_upgraded_datasets_collide`.
