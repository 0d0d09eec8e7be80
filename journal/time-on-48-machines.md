# Where the time goes: the new balancing on 48 machines

48 virtual machines in three zones, each with one core and 4 GB, TLS and `--memory-limit 4GB`, held 6 billion narrow events and 650 million of a day's feed. That is the density of the
[run on 300](full-size-0.5.0.md). The analyst mix ran beside 7,500 live events a second. Each row is one run, and the build changed between rows. All are shorter than a published rate needs.
The old and the new balancing could not run alternately, since the old build did not open the data any more once the unreleased format had changed.

19 sampled answers, one of each run from build 5193d642 on, and the event counts of those runs' 1,891 snapshots equal the reference. Paths by page were not sampled, and the earlier runs are unchecked.
The check took each machine 7 to 11 minutes.

## The limit

A query takes 3.1 to 3.4 s of scan CPU. The host and the tunnel take 7 to 14% of the cores, which leaves about 42. So the limit is **0.077 s a query, or 13 a second**, and about 11 with the node's other threads.
At 5.6 a second the typical query takes 0.27 s, which is 3.5 times the limit.

## Queries

*Half*, *90%* and *last* are the seconds until that many machines had finished the first round of the typical query, and in brackets of the slowest 1%. *Time* is scans / the node's other threads / the tunnel and other
processes / the host / idle. Rates are those that were sent.

| phase | build | failed | p50; p99 (s) | half | 90% | last | time (%) | why the last were last |
|---|---|---|---|---|---|---|---|---|
| Evening, 5.6/s | f78bbc39, the old balancing | 0 of 335 | 0.45; 1.6 | 0.14 (0.5) | 0.23 (0.8) | 0.47 (1.5) | 41 / 13 / 7 / 3 / 37 | A queue on a slower machine. |
| Evening, 8.5/s | the same | **36 of 509** | 2.8; miss | 0.30 (1.1) | 0.91 (2.7) | 2.0 (3.2) | 51 / 16 / 9 / 5 / 19 | The same. It had 1.08 times the median share. |
| Evening, 5.6/s | about 48df2a12 | 0 of 335 | 0.27; 1.2 | 0.15 (0.5) | 0.23 (0.7) | 0.32 (1.1) | 36 / 11 / 6 / 1 / 46 | Mostly its own scan, on a machine that was slower at that moment. |
| Slow machines, 6.5/s | the same | 0 of 585 | 0.56; 2.8 | 0.17 (0.8) | 0.31 (1.4) | 0.56 (2.3) | 42 / 14 / 9 / 3 / 32 | A queue on a machine that was losing its share. |
| Evening, 8.5/s | 5193d642 | 0 of 509 | 0.66; 2.2 | 0.25 (1.1) | 0.43 (1.4) | 0.72 (2.3) | 58 / 13 / 7 / 4 / 17 | The same, at 0.9 of the median share. |
| Evening, 10.8/s | the same | 0 of 647 | 1.8; 3.7 | 0.65 (1.6) | 1.2 (2.4) | 1.8 (3.5) | 67 / 15 / 9 / 5 / 5 | All machines were busy. |
| A night, 7/s | the same | **497 of 3,379** | 5.0; miss | 1.4 | 5.7 | 8.6 | 36 / 40 / 10 / 5 / 7 | In the minute from the commit: merges, and caches of 1.35 GB that no longer held the shares. |
| A second night, 6.2/s | about 39ea428e | **41 of 2,118** | 1.2; miss | 0.35 (3.6) | 0.76 (5.5) | 1.2 (8.1) | 47 / 22 / 8 / 4 / 19 | All failures came within a minute of the commit, when the other threads had 35% and 4% was idle. |
| 32 times the feed, 3.2/s; the leader killed, then a zone paused for 45 s | the same, without the cached nominal share | **76 of 477** | 2.6; miss | 4.2 | 12 | 14 | 44 / 34 / 11 / 6 / 3 | In the pause: shares of 1.5 times, at 1.8 times the CPU per user wherever they missed the cache. |
| A voter destroyed, and removed half a minute later, 6.9/s | about 39ea428e | **163 of 1,165** | 4.7; miss | | | | 40 / 22 / 14 / 8 / 14 | No query failed before the copies began. The figures are those of the copies. |
| 47 machines after that repair, 8.6/s | the same | 0 of 431 | 1.1; 2.8 | | | | | Not examined. |
| The same with slow machines, 6.5/s | the same | 0 of 390 | 0.50; 1.7 | | | | | Not examined. |

The last phases ran within an hour of a night, beside its base swaps, and their queries took 3.8 to 5.4 s of scan CPU.

## What stands in the way

- **The evening is now limited by CPU.** At 10.8/s, 5% is idle. Time decay is 28% of the scans. [Huge pages](scan-cpu-0.6.0.md) may be the next tenth.
- **A night's merges come all at once.** Every node merges the deltas that the load replaced right after the commit, outside the budget, since their masks make scans costlier.
  For 45 s, background threads have 27% of every core, so there is nobody to move work to. The replicas of a partition would have to take turns, with the shares following them.
- **A lost zone does not fit.** A share takes about 1 GB of columns and 0.5 GB of projections, and the two get 2.3 to 2.7 GB together. With a zone gone, most nodes are at their limit, and a miss costs
  more than the scan. The survivors' cores are then full at 3/s. With more memory per core this should be easier, which was not measured.
- **A repair's copies take too much of a core.** Even a tenth of `--repair-rate` is 100 MB/s. A copy of 0.55 GB took 9 to 18 s, in which the tunnel and the network threads had up to 50% of a core at
  either end. The rate should be a share of the CPU, as for other background work. Queries kept failing for two minutes, with 4 to 24% idle.
  Beside queries the rate is now limited for each scan thread, which `copies_beside_queries_are_limited_for_each_scan_thread` tests.
- **Reports come late when they matter most.** The balancer learns of a scan when its query ends. One node kept 1.6 shares for 15 s, behind a queue of up to 11 s, and its reads from disk did not count
  against its speed. At saturation, shares then swung with a period of about 40 s. A late node should report its backlog itself.
