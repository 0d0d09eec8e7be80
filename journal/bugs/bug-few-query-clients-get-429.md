# Four query clients got 429 beside writes

**Found by** a tester. No release has it.

**How it showed.** A node with a full cache and a limit of 400 MB refused about one query in nine of four clients beside mixed writes.

**Cause.** Without free memory, all queries share a quarter of the limit, which one large scan may take alone. A scan that found the pool full failed at once.

**Fix.** Such a scan of an analysis takes the path of one that exceeds its own budget: it waits for the large scan, runs again, and finally runs on one thread. No budget changed.

| debug builds on an overloaded machine, each run | refused queries | peak in MB | peak with 200 clients |
|---|---|---|---|
| Before | 9 of 74 | 480 | 786 |
| With [smaller blocks](bug-wide-batch-exceeds-memory-limit.md), which were not kept | 9 of 45 | 513 | 752 |
| Those and the repetition | 0 of 35, 0 of 57, 0 of 53 | 526, 514, 494 | 730, 775 |

**Cost.** A scan that is refused in the end has run up to three times, and another replica is asked that much later. This was not measured on several nodes. SQL is not repeated.

**Test.** `resources/test_mixed_load_under_small_limit.py`.
