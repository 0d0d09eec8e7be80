# Where the time goes: 0.6.0 on 300 machines

## The questions

[The new balancing](straggler-relief.md), the shared connections and the relays of scans have run on at most 48 machines. Only 300 can show these:

1. Which rate does the evening hold, and how far is the last machine behind the 90%? The tail grows with the number of machines.
2. Does the catalog keep its leader beside 4.5 million live events a second, and does a new leader keep all running nodes?
3. Does the smaller headroom of `--memory-limit 4GB` lose machines?
4. Do queries fail through a night, a repair and a paused zone, as they did [on 48](time-on-48-machines.md)?

## The run

300 virtual machines in three zones, each with one core and 4 GB, TLS and `--memory-limit 4GB`, held 37.5 billion narrow events with ten bots and 4 billion of a day's feed. Six others sent the traffic.
The analyst mix ran beside 47,000 live events a second. Each row is one run, and the rows are in their order. The machines' CPU per user was 0.9 to 1.2 times the median (10% to 90%), and at worst 3.

| build | code |
|---|---|
| A | 72046759. It wrote the history and the day's feed. |
| B | A with the changes to the cluster and its storage up to 946a12b9, above all [prepared merges](prepared-merge.md). |
| C | B with those up to 6e2fbc5a: speeds after a fault, a longer admission queue, and a smaller background budget that was then undone. |

17 sampled answers, one of each run, and the event counts of all 3,401 snapshots that were read equal the reference. Paths by page were not sampled. The check took the machines 5 to 11 minutes.

No machine was lost to its memory. The highest resident size was 3.67 GB. The run cost about 650 core-hours.

## The limit

A query takes 14.2 s of scan CPU. The host and the tunnel take 11% of the cores, which leaves 267. So the limit is **0.053 s a query, or 19 a second**, and about 16 with the node's other threads.
At 5 a second the typical query takes 0.29 s, which is 5.5 times the limit. [0.5.0](full-size-0.5.0.md) took 1.9 s and 22 s of CPU, but on other hosts, so not all of that gain is the code's.

## Queries

*Half*, *90%* and *last* are the seconds until that many machines had finished the first round of the typical query, and in brackets of the slowest 1%. *Time* is scans / the node's other threads / the tunnel and other
processes / disk wait / the host / idle, in percent.

| phase | build | failed | p50; p99 (s) | half | 90% | last | time | why the last were last |
|---|---|---|---|---|---|---|---|---|
| Evening, 5/s: **held** | B | 0 of 579 | 0.29; 0.96 | 0.08 (0.3) | 0.14 (0.4) | 0.27 (0.9) | 24 / 8 / 5 / 0 / 3 / 60 | Mostly their own scan, at 1.3 times the median CPU per user. |
| Evening, 8/s: **held** | B | 0 of 1,011 | 0.37; 1.1 | 0.10 (0.5) | 0.16 (0.7) | 0.38 (0.9) | 38 / 10 / 6 / 0 / 3 / 43 | A queue on a slower machine, which had 0.86 of the median share. |
| Evening, 10/s: **held** | B | 0 of 1,178 | 0.53; 1.6 | 0.11 (0.5) | 0.21 (0.8) | 0.52 (1.5) | 44 / 12 / 7 / 0 / 4 / 34 | The same; 90 different machines were last. |
| Evening, 13/s | B | **48 of 1,128** | 1.2; miss | 0.23 (1.0) | 0.49 (1.5) | 1.2 (3.8) | 54 / 15 / 9 / 0 / 5 / 18 | The same, for seconds on two machines. |
| Evening, 28/s, of which 13.1/s were answered | B | 523 of 1,082 | miss | 0.42 | 0.98 | 2.4 | 54 / 18 / 11 / 0 / 6 / 10 | All were busy. |
| A night, 10/s: staging, 486 s | B | 0 | about 1.2 | 0.18 (0.8) | 0.42 (1.4) | 1.2 (3.0) | 47 / 16 / 10 / 0 / 5 / 21 | A queue; 230 different machines were last. |
| Its preparation, 90 s | B | 0 | about 1.5 | 0.36 (1.4) | 0.75 (2.0) | 1.4 (4.0) | 47 / 26 / 9 / 0 / 5 / 11 | The same. |
| Two minutes from its commit and expiry | B | **189 of 1,220** | about 4 | 0.29 (1.2) | 1.1 (2.6) | 3.5 (5.9) | 46 / 23 / 10 / 1 / 6 / 14 | A queue of 3 s on one machine after another. None failed in the next 80 s. |
| 1.5 million events/s, 3/s; the leader killed, then a zone paused for 45 s | B | **56 of 439** | 8.9; miss | 2.7 | 8.3 | 16 | 40 / 31 / 12 / 2 / 6 / 9 | In the pause: shares of 1.5 times that miss the cache, at 39 s of CPU a query. None failed before it. |
| 6/s, from a minute after the zone's return | B | **35 of 320** | 5.6; miss | | | | | The returned zone had [only a quarter of its share](bugs/bug-returning-node-stays-slow.md) for 35 s. |
| 8/s; five machines destroyed, one a voter: the five minutes until the repair | B | 0 | about 0.6 | 0.14 (0.5) | 0.26 (0.8) | 0.70 (2.9) | 40 / 14 / 7 / 0 / 4 / 34 | As in the evening. |
| The repair and the rebalancing, beside base swaps | B | **71 of 3,768** in both | about 1.5 | 0.15 (0.6) | 0.34 (2.4) | 1.4 (8.1) | 37 / 16 / 8 / 1 / 4 / 34 | Single machines with a quarter of the core in background threads, and twice the CPU per user. |
| The paused zone again, on 295 machines | C | **27 of 442** | 6.8; miss | 1.7 | 5.9 | 14 | 34 / 32 / 11 / 2 / 6 / 15 | In the pause: three machines, of which two were voters and one was becoming one. |
| 6/s, from 50 s after the zone's return: **held** | C | 0 of 354 | 0.55; 2.5 | 0.14 (0.5) | 0.29 (1.0) | 0.59 (2.2) | 31 / 15 / 8 / 0 / 4 / 42 | As in the evening. |
| A second night, 10/s: from its commit, 42 minutes after the first | C | **938 of 10,670** in all | about 7 | 0.40 (2.5) | 1.9 (5.9) | 5.9 (10) | 42 / 24 / 10 / 1 / 5 / 18 | Queues, at 24 s of CPU a query. Staging failed none. At 7/s afterwards, 63 of 701 failed. |

| writing, with build A | took | limit | time |
|---|---|---|---|
| The history, from all machines, generation and commit included | 815 s | about 180 s | 0 / 27 / 28 with the client / 3 / 8 / 34 |
| 4.5 million live events/s for 15 minutes, without queries | On one of the six drivers, a p99 of 1.0 s until acknowledged and 2.3 s until visible | paced | 0 / 17 / 7 / 0 / 3 / 73 |

When the leader was killed under the full feed, its successor declared only that node down. In the pause, the feed's p99 until acknowledged was 31 s with B and 17 s with C, and visibility lagged by up to 20 s.

## What stands in the way

- **The evening is limited by CPU and by the machines' changing speeds.** The cluster answers 13 queries a second at most.
- **A night makes scans costlier until the bases are swapped:** 17 s of CPU a query after one, and 24 s after a second one, before which the swaps had probably not ended. At 10/s the swaps get about a tenth of a core. Which masks or
  layers cost that much was not examined, and no night ran at a lower rate, so **the rate that a night holds is unknown.**
- **A lost zone does not fit in 4 GB.** The cache holds about one share. At 29 to 39 s a query, 3 a second need 45 to 60% of the survivors' cores, and the feed, the network and the host take 35%.
- **Voters are busy under the full feed.** A new one receives 82 MB of idempotency keys, and its network threads took 47% of a core. Its share shrinks only as fast as its peers may take uncached users, and failovers ignore speeds.
- **A late node keeps building.** With a queue of seconds, machines still gave 10 to 29% to background threads. Projection builds have no budget, which fits, but they were not profiled.

## What failed

**A smaller background budget.** Background work may use what scans leave, so it raises their load until they queue. Build C cut it to a tenth from a load of 70%. The second night's preparation then took 345 s instead of 90, left as little idle time, and had
longer queues. That night began in a worse state, so this proves no harm, but it showed no gain. The change was undone.

C's other two changes were not measured alone. The longer queue, of 96 tickets instead of 48, turns refusals into answers of up to 20 s.
