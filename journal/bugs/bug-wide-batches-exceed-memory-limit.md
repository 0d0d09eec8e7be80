# Concurrent wide batches exceeded a small memory limit

**Found by** a tester.

**How it showed.** Under a limit of 400 MB, twelve concurrent Parquet batches of 13 MB took a node to 521 to 580 MB of anonymous memory. Sent one by one, they took 334 MB.

**Cause.** Three, which added up.

- Uploads had at least 128 MiB and decoded bodies 256 MiB, whatever the limit.
- Each [budget](../../docs/limits.md#memory-budgets) was enforced alone, and an empty cache has no memory to give up.
- The allocator keeps freed memory for a second, and a burst touched new pages meanwhile. The governor returned them only at its next measurement.

**Fix.** Uploads have 1/16 of the limit and one body beyond it, so the others wait before they are read. The governor publishes the *free memory*: the bytes up to the limit,
and what the cache can give up. A second large body, and the second half of the queries' pool, must fit it. While it is low, the allocator keeps nothing.

| debug builds on a loaded machine, cumulative | peak in MB, each run | batches of 36 with status 200 |
|---|---|---|
| Before | 542, 562, 521 | 14 to 16 |
| The smaller upload budget, and admission by free memory | 402, 401, 434 | 30 to 33 |
| Eager release while memory is low | 382, 340, 368 | 36 |

Eager release without the other changes gave 476 MB. A purge delay of 50 ms in its place gave 427 MB. The admission by free memory was not measured alone. Under a limit of 1 GB, 48 concurrent
batches peaked at 898 MB, against 973.

**Cost.** Eager release took the node's CPU time for the 36 batches from about 9 s to 11 s. Below a limit of 2 GB, fewer large uploads proceed at once.

**Test.** `resources/test_burst_of_wide_batches.py`, `only_a_sole_or_tiny_body_may_exceed_the_free_memory`, `the_second_half_of_the_capacity_needs_free_memory`.
