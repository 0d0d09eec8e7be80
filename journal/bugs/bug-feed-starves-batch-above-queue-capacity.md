# A light feed starves a batch that exceeds the commit queue

**Found by** a tester. It is open.

**How it shows.** Under a limit of 400 MB, a batch of 250,000 rows got `the queue of uncommitted batches is full (195312 events)` in eight of ten attempts beside a
feed of single events, and in none without it.

**Cause.** `PendingBatches::insert` admits a batch above the capacity only into an empty queue. The batch neither waits for that nor holds later ones back.

**Test.** `resources/test_large_batch_beside_feed.py`.
