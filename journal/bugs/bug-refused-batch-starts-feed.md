# A refused batch started a feed

**Found by** an independent model test of earlier leads.

**How it showed.** After a batch had got 409 for its offsets, the real first batch of a feed was accepted beside a file, and doubled it. A load into the still empty dataset was refused.

**Cause.** The hours of a batch were recorded before its commit, and nothing removed them.

**Fix.** [The commit](bug-stale-node-skips-write-history.md) records the hours, and only those of batches that are not void.

**Cost.** None.

**Test.** `test_refused_batch_starts_feed.py`.
