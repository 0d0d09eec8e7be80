# Where the time goes: 0.5.0 on 300 machines

One run of commit 82325100. The cluster had 300 virtual machines in three zones, each with one core and 4 GB, TLS and `--memory-limit 4GB`; six others sent the traffic.
It held 37.5 billion narrow events with ten bots, and 4 billion of a day's feed. The analyst mix of `benchmarks/measure_production.py` ran beside 47,000 live events a second.
The 18 sampled answers, and the event counts of all 1,976 snapshots that were read, equalled the reference.

## The limit

A query takes 22 s of scan CPU, or 0.53 ns per event. The host and the network's tunnel leave 261 of the 300 cores, so the limit is **0.085 s a query, or 12 queries a second**.
At 5 a second the typical query took 1.9 s, which is 22 times that. At the [rooflines of the scans](cache-misses.md) the limit would be 0.024 s.

## Queries

*Half*, *90%* and *last* are the seconds until that many machines had finished the first round of a sampled query: the typical one, and in brackets the slowest 1%.
*Time* splits a machine's time into scans / the node's other threads / the tunnel and other processes / disk wait / the host / idle.

| phase, in order | failed | p50; p99; max (s) | half | 90% | last | time (%) | why the last were last |
|---|---|---|---|---|---|---|---|
| Evening, 5/s: **held** | 0 of 600 | 1.9; 3.5; 4.2 | 0.21 (0.9) | 0.38 (1.3) | 1.9 (3.5) | 37 / 13 / 7 / 0 / 5 / 36 | A queue on a machine that had become slower (1.4 times the CPU per user) and kept its share. |
| Evening, 8/s | **234 of 800** | 6.4; miss | 0.29 (1.3) | 1.9 (5.9) | 5.1 (12.8) | 39 / 16 / 9 / 0 / 6 / 30 | The same. Its queries fill the 32 admission slots, so the others get 429. |
| Night, 5/s: staging, 11 minutes | 0 of 3,262 | about 2.5; max 9.2 | 0.25 (1.2) | 0.62 (3.3) | 2.6 (6.1) | 36 / 16 / 9 / 1 / 6 / 32 | The same; 167 different machines were last. |
| Night, 5/s: four minutes from the commit | **355 of 1,186** | about 9; miss | 0.22 (1.1) | 0.70 (5.9) | 8.2 (16.7) | 26 / 22 / 8 / 1 / 6 / 37 | A queue on a machine with twice the CPU per user, beside merges. |
| 1.5 million events/s, 3/s; the leader killed, then a zone paused for 45 s | **209 of 389** | miss; answers took up to 79 | 2.7 | 12 | 32 (12 queries in the pause) | 29 / 38 / 12 / 3 / 7 / 10 in the pause | Faults, then more work: shares of 1.6 times the median that exceed the cache. The survivors read 113 MB/s. |
| 3/s, from 80 s after the zone's return | **47 of 200** | 17; miss | 0.25 | 0.46 | 12 (33 queries) | 25 / 20 / 9 / 2 / 5 / 40 | The same shares, kept for 65 s. The next 300 queries were held, at 1.2; 3.1; 4.7. |
| 3/s; five machines destroyed, one a voter | 0 of 1,431 | 1.0; 9.8; **14.2** | 0.25 (2.0) | 0.37 (7.1) | 1.1 (9.5) | 23 / 14 / 7 / 1 / 5 / 51 | All 14 answers over 10 s came within a minute of the repair's start. |

At 5 a second, a scan among the first 90% takes 98 ms to arrive, waits 64 ms in a queue, and runs for 84 ms, of which 64 are CPU and 0.2 disk. Time decay is a quarter of the scan CPU.

## Writes

| writing | took | limit | half; 90%; last | time (%) | why the last were last |
|---|---|---|---|---|---|
| The history, from all machines | 1,219 s, and 124 s for the commit | about 180 s: three replicas at the published 2 million events per CPU second | 920; 1,006; 1,219 s | 0 / 27 / 31 with the client / 3 / 11 / 28 | Slower machines; the host took 20% of the one that was inspected. |
| The nightly 1.25 billion, from one 4-core client | 682 s, and 105 s for the commit | 7 s by the same count | one client | see the night | Not examined. |
| 4.5 million live events/s for 15 minutes, no queries | All accepted; p99 23 s until acknowledged | paced | | 0 / 25 / 11 / 0 / 7 / 57 | Waiting for the catalog, whose leader changed 17 times, once for each new hour of event time. |

## What follows

The machines mostly wait for the last one, whose speed changes by the minute while its share does not. So its work must be spread, moved or repeated first.
Above 8 queries a second they are busy, and need less work per query.
