# The repeat of a batch that release 0.3.0 committed adds its events to a dataset that was dropped and created again

Found by an independent model test of the fixes of release 0.4.0.

**Result:** 200 with a new sequence, so the dropped events are back.

**Cause:** `CommitKey::bind` (crates/catalog/src/state/idempotency.rs) derives `legacy_key` from the id of the new dataset.

**Fix:** the catalog keeps the id of a dropped dataset of an earlier release, with a hash of its name, for two hours
(`crates/catalog/src/state/predecessors.rs`). A keyed batch for that name first looks up its old key under each such id. Nothing
records those keys any more, so the lookup need not be atomic with the commit, and no command changes.

**Rejected:** the existing records of deletions have the id but no name, so they would refuse the key in every other dataset.

**Cost:** during those two hours, one more call to the leader for each keyed batch of that name.

**Limit:** if 0.3.0 also dropped the dataset, and has written a checkpoint since, nothing has its name any more. The expected failure
`legacy_batch_enters_dataset_recreated_before_upgrade` shows that; an erasure causes its checkpoint.

**Tests:** `a_batch_of_an_earlier_release_is_recognised` in `crates/userseq/tests/commands/upgrade.rs`, and the script
`legacy_batch_enters_recreated_dataset`.
