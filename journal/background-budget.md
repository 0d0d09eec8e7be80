# One budget for background work

**Problem.** Niceness gave each job a share of its own: four feed threads took two thirds of a core, and staging and exports ran above the
scans. Nothing limited the disk. A load waited until a paused replica was declared down.

**Method.** `benchmarks/measure_background.py` on three one-core nodes, with several such clusters side by side on an otherwise quiet 32-core
EPYC. Answers were not checked. Each figure is one run.

| option | outcome |
|---|---|
| Higher niceness for everything | Not built. Shares still add up, and beside other processes the jobs starve. |
| One semaphore for all jobs | Rejected on paper. On one core a base swap would block every load for minutes. |
| Checkpoints in each long loop of storage | Rejected on paper. Every new job would have to remember them. |
| **Token buckets that follow the scans' load, charged at each read and write** | Chosen. No job needs code for it. A pause is deferred while a cache slot is locked, since scans wait for that. |

## An overloading feed
120 million events, to which the feed adds a quarter or more.

| queries' share of the capacity | budget | failed | accepted events/s | visible p99 afterwards |
|---|---|---|---|---|
| half, for 100 s | none | 564, 641, 753 of about 1,300 | 341,000 to 358,000 | 1.0 s |
| | at least a third | 304, 504, 598 of about 1,250 | 242,000 to 297,000 | 1.0 s |
| a quarter, for 120 s | none | 63, 93 of about 700 | 335,000, 369,000 | 1.0 s |
| | **at least a fifth** | 0, 0 of about 700; p99 1.7, 2.4 s | 211,000, 266,000 | 1.0 s |

A fifth was not run at half of the capacity. The new deltas about double the cost of a query, which alone saturates that cluster. The
network threads, which also read refused bodies, are outside the budget.

## A night
240 million events, and queries at 0.7 of the capacity. No query failed in any run, so this scale does not reproduce the failure of nine nodes.

| build | p99 | compaction |
|---|---|---|
| Neither fair scheduling nor the budget | 1.2, 1.3, 1.3 s | 59, 70, 79 s |
| Both in their first form: what scans leave, at least a tenth | 1.7, 2.5, 2.6 s | 87, 101, 102 s |
| Later, on a busier machine: fair scheduling in its first form alone | 1.5, 3.3 s | 81, 136 s |
| Beside that, both as they are now: what scans leave, plus a tenth | 2.5, 3.9 s | 114, 124 s |

**The guess that the budget would shorten the night's tail was wrong.** Staging takes a second here, and one compaction at niceness 15 already had about
a tenth. The runs differ more than the builds. The limits on the disk and on repair have unit tests, and were not measured.

## A paused zone
With nine nodes, the first load after the pause took 6.3 s, and takes 1.4 s since loads share the probes of the query tree.

## Memory
A wide load under a limit of 400 MB took its entry node to 616 MB. The budget for uploads had a floor of 128 MB, and each slice is also copied
into a frame for each replica. With a budget of their own for slices the peak was 416 MB, and 413 MB once frames no longer grew by a copy, which I had expected to save far more. That is still 3% over the limit. These two runs used a debug build on a loaded machine.

The allocator returned memory in small units only under an explicit limit. The soak of 600 s on six nodes, with that always on:

| allocator | mean MB of the busiest node in the four quarters |
|---|---|
| **Default** | 256, 325, 365, 350 |
| No huge pages | 138, 226, 253, 277 |
| No delay before freed pages are returned | 182, 235, 289, 309, which fails the check |

A longer run is needed to tell whether it stays level. At a load average above 140 from other processes, merges starved, and files and memory grew throughout.
