# The threads of an overloaded node kept free memory

**Found by** a soak of three one-thread nodes under `--memory-limit 500MB`, with 60 query clients, the promise check's feed and a dead fourth node.

**How it showed.** The nodes levelled off at 730 to 820 MB with their caches at the floor, and refused most queries.

**Cause.** [About 280 MB were free space](../heap-meter.md#what-an-overloaded-node-holds) in the allocator's pages of 90 threads, which the governor's `mi_collect` cannot reach.

**Fix.** While the release is eager, a blocking job ends with `mi_theap_quiescent_abandon`, at most every 100 ms on each thread. That frees the thread's empty pages, and lets any thread use the others.
No budget changed. These are single runs of debug builds, side by side, at load averages of 130 to 320:

| | before | after every job | **at most every 100 ms** | every 500 ms |
|---|--:|--:|--:|--:|
| Peak MB of a soak's node in the fifth minute, first run | 725 | 442 | | 532 |
| The same, second run | 689 | 443 | 486 | |
| In its sixth minute | 780 | 510 | 544 | |
| Peak MB of the test below | 360 | | 239, and later 268 | |
| Median and peak MB with 200 clients under 400 MB | 582, 734 | 507, 647 | | 537, 738 |
| CPU ms of a tiny query while the release is eager | 1.40 | 2.25 | 1.56 | |
| The same for a batch of one event | 1.71 | 1.82 | 1.72 | |

The soak's columns are different nodes of one cluster. Without the fix those differed by up to 120 MB, and the node of the first column was the largest.
`MIMALLOC_PAGE_FULL_RETAIN=0 MIMALLOC_GENERIC_COLLECT=50 MIMALLOC_PAGE_RECLAIM_ON_FREE=-1` gained little: a median of 595 MB against 610.

**Test.** [`test_pool_threads_retain_memory.py`](../../checks/regressions/resources/test_pool_threads_retain_memory.py).

**Cost.** The CPU above, only while memory is short. The soak's nodes used no more CPU.

## Still open

[The test with 200 clients](../../checks/regressions/resources/test_mixed_load_under_small_limit.py) still fails, and the soak's nodes were still growing when the runs ended after six minutes.

- With 200 clients the live heap alone reaches 390 MB. Runs in memory take 70 to 95 MB, although their budgets total 42.
- In the soak the Raft log took 67 MB after five minutes. Only its encoded size is bounded, by 32 MiB, whatever the limit. Projections kept about 45 MB and derived columns 33.
- A thread that waits within a job keeps its pages, as do the scan threads and those of the network.
- `test_burst_of_one_user.py` passed unexpectedly with 329 MB, but also without the fix, with 380 MB. The busy machine probably slowed the burst, so its mark stays.
