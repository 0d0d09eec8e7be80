# A light feed starves a batch that exceeds the free memory

**Found by** a tester. It is open, and no release has it.

**How it shows.** Under a limit of 400 MB, a batch of 170,000 rows and 75 properties got 429 in all ten attempts beside a feed of single events, and in none without
it. On a node with a full cache and four query clients, 15 of 18 batches of 100,000 rows and 40 properties did.

**Cause.** `BodyReservation::grow` lets a body exceed the free memory only while no other has a reservation. Tiny bodies are always admitted, and hold theirs until
their commit. The comparison also counts the decoded part of the body twice, since the free memory already lacks it.

**Test.** `resources/test_large_batch_beside_feed.py`.
