# With all replicas of a partition paused, most queries get 429 (open)

**Found by** [the promise check](../promise-check-0.6.0.md).

**How it shows.** At 30 queries a second, 315 of 360 got 429 and not `partition_unavailable`, and 314 on 0.5.0. At 2 a second none did. No answer is partial.

**Cause.** Probably the queries that wait for the paused replicas fill the admission queue. No fix was tried.

**Test.** `faults/test_paused_partition_status.py`.
