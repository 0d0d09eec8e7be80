# Different keys of two datasets were one key

**Found by** the simulation, during [an attempt to widen the fingerprint](bug-reused-key-passes-with-equal-fingerprint.md), and then reproduced
on 0.3.0: a batch with the key `00000` got the sequence of another dataset's batch, which had another key and the same events.

**Cause.** The dataset's id was the seed of XXH3, which XORs the seed into a short input. Two small ids cancel a difference between two keys.

**Fix.** A new dataset's [key scope](bug-late-copy-writes-to-recreated-dataset.md) is a hash of its id.

**Limit.** A dataset of an earlier release keeps its id as the scope, or a retry across the upgrade would commit again. Two such datasets can
still collide. Loads keep the id too; a load of events checks its dataset, and gets 409. Random keys, as the clients draw them, are not affected.

**Test.** `short_batch_keys_of_different_datasets_differ` in `crates/catalog/src/state/requests.rs`.
