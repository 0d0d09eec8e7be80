# Concurrent wide batches exceed a small memory limit

**Found by** a tester.

**How it showed.** Under a limit of 400 MB, twelve concurrent Parquet batches of 13 MB took a node to 532 MB, of which 454 MB were anonymous. Sent one by one, the anonymous part was 331 MB.
Beside a full cache, the anonymous peak was about 500 MB, also in release 0.5.0. With a load, a compaction and eight queries as well, it was 595 MB, and 626 MB in 0.5.0.

**Cause.** Not profiled. Each [budget](../../docs/limits.md#memory-budgets) is enforced alone, and an empty cache has no memory to give up.

**Fix.** None yet.

**Test.** `resources/test_burst_of_wide_batches.py`.
