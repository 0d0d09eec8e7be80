# The repeat of a batch that release 0.3.0 committed adds its events to a dataset that was dropped and created again

Found by an independent model test of the fixes of release 0.4.0.

**Result:** 200 with a new sequence, so the dropped events are back.

**Cause:** `CommitKey::bind` (crates/catalog/src/state/idempotency.rs) derives `legacy_key` from the id of the new dataset.

**Open.** No fix has been attempted.

**Test:** `checks/regressions/cluster/legacy_batch_enters_recreated_dataset.py`, which is expected to fail.
