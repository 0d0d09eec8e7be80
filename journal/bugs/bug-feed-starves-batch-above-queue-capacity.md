# A light feed starved a batch that exceeded the commit queue

**Found by** a tester.

**How it showed.** Under a limit of 400 MB, a batch of 250,000 rows got `the queue of uncommitted batches is full (195312 events)` in eight of ten attempts beside a
feed of single events, and in none without it.

**Cause.** `PendingBatches::insert` admitted a batch above the capacity only into an empty queue. The batch neither waited for that nor held later ones back.

**Fix.** A queue that is at most an eighth full admits a batch of any size. None of ten attempts was refused. A feed that keeps the queue fuller still causes 429.

**Test.** `resources/test_large_batch_beside_feed.py`.
