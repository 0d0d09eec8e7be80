# One stored batch absorbs every equal batch with offsets

**Found by** a tester of the clients.

**How it showed.** Release 0.5.0 stored a batch at offset 0. After the upgrade, equal batches at the offsets 1 to 3 were acknowledged, and added nothing.

**Cause.** A batch with a key repeats an equal one without, and nothing records that a stored event has already stood for another key.

**Fix.** Open.

**Test.** `test_offsets_after_keyless_batch.py`.
