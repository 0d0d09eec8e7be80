# Evicting before the heap grows

**Problem.** The columns of the analyst mix on wide logs take 980 MB, and under production's limit of 2,360 MB the cache had 660. A quarter of the limit was left free, because a thread
measured the process every 20 ms at best, and shrank the cache only afterwards.

| option | verdict |
|---|---|
| Only a smaller headroom | 24 large queries on 32 threads took a node with a full cache to 2,313 MB of 2,000. |
| The cache as an evictor of the queries' memory pool | Not built. Loads, merges and the feed reserve nothing there. |
| **The allocator counts blocks from 32 KB on, and delays one that could exceed the limit until the cache has shrunk** | 2,010 MB in that test, with the same headroom of 192 MiB. |
| **That, and 4 MiB of headroom for each scan thread** | 1,934 MB in both of two runs. The old headroom of a quarter gave 1,967 MB. |

A waiting thread may hold any lock, so it proceeds after 200 ms in any case. Nothing waits once the cache is at its floor. The cache shrinks within a sixteenth of the limit, or
160 MiB and those 4 MiB per thread, and stops growing a sixteenth earlier: a narrower band had made the governor [chase its tail](column-cache.md#when-the-cache-is-full). Limits under
about 1 GB keep their quarter. A node with an explicit limit bypasses the page cache, so it now leaves a sixteenth available on the machine, and no longer a tenth. That was not measured.

**Wrong guess.** With 8 threads on a busy machine the meter seemed useless: 1,932 MB with it, and 1,962 without. Only many threads outrun the measurements.

## Result

[The documented method](../docs/performance.md#the-evening) with 667 events per user, in ns per event. These are single runs, one after another, at load averages of 90 to 250 on 32
cores, and the last had the highest. *After* includes [the new eviction](cache-admission.md), and no change of the scans. All answers were equal.

| | evening: 0.4.0 | before | after | compacted: 0.4.0 | after |
|---|--:|--:|--:|--:|--:|
| Funnels | 0.72 | 1.11 | 0.59 | 0.37 | 0.28 |
| Held funnel | 9.17 | 1.24 | 1.22 | 2.34 | 0.75 |
| Retention | 0.35 | 0.59 | 0.32 | 0.18 | 0.11 |
| Paths | 0.38 | 0.82 | 0.41 | 0.16 | 0.18 |
| Last touch | 0.46 | 1.62 | 0.54 | 0.25 | 0.28 |
| First touch | 0.28 | 0.58 | 0.28 | 0.10 | 0.12 |
| Time decay | 3.17 | 4.46 | 2.62 | 2.21 | 1.62 |
| Reach | 6.44 | 1.49 | 1.15 | 1.24 | 0.81 |
| The mix | 2.21 | 1.38 | 0.81 | 0.74 | 0.46 |
| MB read by 150 queries | 591 | 9,769 | 1,047 | 0 | 29 |
| Peak resident MB since the start | 2,015 | 2,058 | 2,267 | 2,064 | 2,267 |

The headroom alone, on a restarted node with three seeds, raised the cache from 1,008, 968 and 1,057 MB to 1,201, 1,162 and 1,242. The mix then took 0.47, 0.58 and 0.50 ns against 0.55 each:
after a restart the heap is smaller, and the columns fitted already. `measure_memory.py` with 160 million events and a limit of 1,400 MB peaked at 1,213 MB against 1,153; only the old run reached its base swap. Its load took
43 CPU seconds against 42, and its ingest 13 against 12, in one run each.

## What is left

- About 500 MB of the resident 2,060 are no live allocation. Purging at once returned 360 MB, and cost half as much CPU again. Without huge pages, 150 MB returned for a third
  more CPU. The allocator rounds a column of over 80 KB up to a multiple of 64 KB, so an arena for columns should gain about 150 MB. Not built.
- **Projections do not pay for the misses that they cause.** With 667 events per user they now fit beside the columns. Logs with 20 events per user, where they did not, were not measured again.

## What an overloaded node holds

Optimized nodes on a machine with a load average of 120 to 230. The live heap is from `MIMALLOC_PROFILE=p.heap MIMALLOC_PROFILE_TIME_INTERVAL=3`, which adds memory of its own. The pages are
from the allocator's descriptors, read from nodes without the profiler. *Overload* is the [test with 200 clients](../checks/regressions/resources/test_mixed_load_under_small_limit.py) under 400 MB.
*Soak* is the fifth minute of three one-thread nodes under 500 MB, with 30 million events, 60 query clients, the promise check's feed and a dead fourth node.

| MB | overload | soak |
|---|--:|--:|
| Anonymous memory | 689 | 695 |
| **Pages that belong to one of the 75 to 90 threads** | **313** | **441** |
| of that, pages without any live block | 73 | 129 |
| of that, free space in the other pages | 137 | 155 |
| Shared pages, nearly all live | 206 | 217 |
| Live heap | 210 to 390 | 285 |
| Its largest parts | runs in memory 70 to 95, columns 50, scans 45, run footers 25 to 30, bodies 25 to 35 | columns 70, Raft log 60, projections 37, derived columns 28, user links 16, footers 12 |

So the largest holder is the allocator. Each thread owns pages of every size class, only it can allocate from them, and only it notices that other threads have freed their blocks. The threads of
the blocking pools take jobs in turn, so under load none is idle for the 10 s after which it exits, and `mi_collect` in the governor reaches only the governor's pages.
