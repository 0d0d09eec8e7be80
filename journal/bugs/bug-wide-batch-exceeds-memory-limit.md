# A wide batch exceeds the memory limit of a warm node

**Found by** a tester. It is open.

**How it shows.** Batches of 170,000 rows and 75 properties take a node of 400 MB with a full cache to 447 to 481 MB. Without a feed, one run peaked at
476 MB or more, and two others at 355 MB or less. Before ebd02ed9, a feed of single events caused 429 instead, at a peak of 353 MB.

**Cause.** `BodyReservation::grow` does not compare the sole large body with the free memory. A heap profile was not taken.

**Test.** `resources/test_large_batch_beside_feed.py`.
