# A light feed starved a batch that exceeded the free memory

**Found by** a tester. No release has it.

**How it showed.** Under a limit of 400 MB, a batch of 170,000 rows and 75 properties got 429 in all ten attempts beside a feed of single events, and in none without
it. On a node with a full cache and four query clients, 15 of 18 batches of 100,000 rows and 40 properties did.

**Cause.** `BodyReservation::grow` let a body exceed the free memory only while no other had a reservation. Tiny bodies are always admitted, and hold theirs until
their commit.

**Fix.** The budget counts the bodies that are not tiny, and the only such body may exceed the free memory. None of ten attempts was refused. The node with a full
cache was not measured again.

**Test.** `resources/test_large_batch_beside_feed.py`, `tiny_bodies_do_not_starve_a_body_above_the_free_memory`.
