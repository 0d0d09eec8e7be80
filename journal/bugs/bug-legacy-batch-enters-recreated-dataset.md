# The repeat of a batch that release 0.3.0 committed adds its events to a dataset that was dropped and created again

Found by an independent model test of the fixes of release 0.4.0.

**Result:** 200 with a new sequence, so the dropped events are back.

**Cause:** `CommitKey::bind` (crates/catalog/src/state/idempotency.rs) derives `legacy_key` from the id of the new dataset.

**Fix:** the catalog keeps the id of a dropped dataset of an earlier release, with a hash of its name, for two hours
(`crates/catalog/src/state/predecessors.rs`). A keyed batch for that name first looks up its old key under each such id. Nothing
records those keys any more, so the lookup need not be atomic with the commit, and no command changes.

**A drop in a checkpoint of 0.3.0** (`legacy_batch_enters_dataset_recreated_before_upgrade`) leaves no name, but its deletion record
has the id. That id counts for every dataset that was created after the drop. The events' fingerprint is not compared, since a dataset
is often created again to change a type, which changes the fingerprint.

**Cost:** during those two hours, one more call to the leader for each keyed batch and each such id. After a drop without a name, a
key of the dropped dataset also gets 409 in a later dataset of another name, for the hour that the key lasts. The checkpoint is the
same for both names, so one of the two must get the other's answer, and a refusal commits nothing.

**Tests:** `a_batch_of_an_earlier_release_is_recognised` in `crates/userseq/tests/commands/upgrade.rs`, those of
`predecessors.rs`, and the scripts `legacy_batch_enters_recreated_dataset` and `legacy_batch_enters_dataset_recreated_before_upgrade`.
