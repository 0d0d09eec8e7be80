# A wide batch exceeds the memory limit of a warm node

**Found by** a tester. It is open.

**How it shows.** Batches of 170,000 rows and 75 properties take a node of 400 MB with a full cache to 447 to 481 MB. Without a feed, one run peaked at
476 MB or more, and two others at 355 MB or less. Before ebd02ed9, a feed of single events caused 429 instead, at a peak of 353 MB.

**Cause.** `BodyReservation::grow` does not compare the sole large body with the free memory, and no budget covers the merges beside it. The batch adds about 150 MB.
The cache does reach its minimum before the peak, so evicting earlier cannot help. Without queries the cache stays under 20 MB, and the node still peaks at 430 to 443 MB:
between batches it swings by over 100 MB, as merges would. A heap profile was not taken.

**Attempt.** The node sizes `block_rows` for 256 bytes per row, but `MAX_DECODED_PROPERTY_BYTES` allows a block 192 MiB under any limit. Scaling that to 192 bytes for each of
`block_rows`, with at least 16,384 rows, lowered the peak without queries from 443 to 368 MB. The test still peaked at 476 MB (single runs). It was not kept, since the
cost of smaller blocks to queries was not measured. Next, check how much of an evicted cache of small columns the allocator can return.

**Test.** `resources/test_large_batch_beside_feed.py`.
