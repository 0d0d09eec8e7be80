# A node's memory grew during the soak

A run of 600 s passes since the allocator is [tuned without an explicit limit](../background-budget.md#memory). **Found by** the `soak` of the promise check at 5e54b22.

**How it showed.** The busiest node had a mean of 347, 515, 620 and 735 MB in the four quarters, and the check allows 1.3 times the second.
Disk use, files and descriptors were flat, and no answer was wrong. At 6a24bde the means were 332, 563, 583 and 571 MB.

**Cause.** Not determined. Other work raised the machine's load average from 65 to 265 during the run, but that guess was wrong. Two more
runs, side by side while the load average fell to 20, failed alike: 394, 503, 639 and 691 MB at e631f09, and 320, 487, 615 and 659 MB at 0637e08.
So no commit after 0637e08 causes it. Whether the memory levels off in a longer run is unknown.

**Test.** That procedure.

## No leak was found

Soaks of three optimized nodes without `--memory-limit`, on cores that other processes saturated:

| measurement | result |
|---|---|
| Anonymous memory of one node after 10, 20 and 30 minutes | about 770, 850 and 950 MB, with up to 220 threads |
| The same with `MIMALLOC_PURGE_DELAY=0 MIMALLOC_ALLOW_THP=0` | about 430, 510 and 550 MB |
| Three minutes after their clients were paused | 363 and 286 MB, with 30 threads. In the second, the allocator's pages had about 76 MB in use. |
| Live heap in a third soak, by `MIMALLOC_PROFILE`, from its fifth minute to its eighteenth | 89 to 145 MB, without a trend. Its anonymous memory, with the profiler's, still rose from 808 to 1,159 MB, and failed the check. |

The live heap grows for the five minutes that snapshots are kept, mostly by the derived columns of their runs. The rest is the allocator's: the pages of the threads that a backlog starts, and pages
that few objects keep. A node returns part of that when it nears its limit, which these never did. The profile is sampled and varies by a third, so it cannot exclude a leak of about 2 MB a minute. Of its
largest stacks, only the tasks of replicas (to 9 MB) and the hour of idempotency keys (1.4 MB) kept rising.
