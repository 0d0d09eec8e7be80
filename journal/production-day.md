# Rehearsing a production day

## The command

The production test was a list of steps typed by hand, so no two runs had the same phases. `measure_day.py` now runs those steps, and
local nodes use the same ones on loopback addresses, so a rehearsal also tests the script for many machines.

Faults need no channel to the machines. Every machine gets the phase's name and start time, and decides for itself whether it is a victim.
One schedule for the whole day was rejected, because a night and a repair have no fixed length. Local nodes load on all cores and then
restart with one each: 1.125 billion events and a day of the feed took under four minutes.

Only the local mode has run. On six nodes with 600,000 events it ran `full-feed`, `night`, `zone`, `restart` and `loss`, with equal answers.
The `ssh` mode, several drivers, and the phases `slow`, `pause` and `repaired` have not run.

## The first run at full density

`docs/scaling.md` has the figures. Neither the evening at 12/s nor the night at 10/s was held.

- **Narrow scans are still too costly.** A query took 0.73 s of scan CPU, or 0.59 ns per event, so 12/s asks for 8.8 of the 9 cores. Time
  decay is a quarter of that, at 1.77 s.
- **Overload wastes CPU.** The nodes used 0.88 cores each and answered 8.4 queries/s, which is 0.94 s per answer. The 0.2 s beyond the scans is not
  explained. The mean critical path has 0.16 s of `failover` although no node failed, so hedged scans are the first suspect.
- **The night makes queries costlier.** The held funnel rose from 1.40 to 2.38 s and reach from 0.65 to 1.08 s. Both use projections, which a
  load's hidden rows and the swap rebuild. The swap took 438 s, so that state lasted long.
- **The status showed 8 under-replicated partitions at some moment of both phases,** which is one node's. The logs have no warning. If a busy node was
  taken for dead, that breaks the rule that overload never does so.
- **After a restart, projections are built while queries wait.** The slowest of 60 queries at 2/s took 9.8 s.

There is no run of 0.4.0 with the same phases. Its night failed 40 of 1,810 queries at 8/s, with ranges in the past, so the night may have become worse. A run of both at 8/s
would tell. None of this needs more machines.

## The questions for 300 machines

One machine holds at most nine nodes at full density, and those share one speed, one page cache and a free network. That leaves:

1. Does a day hold on 300 separate machines of uneven speed? Every query then waits for the slowest of 300, and shares shift between nodes, with
   their caches and projections.
2. Scattered placement has 800 partitions and 16 peers per node at that size. What do staging, takeovers and a parallel repair cost when each message
   takes CPU and each disk is real?
3. Does a node stay inside a real 4 GB machine through a night and a repair? Five were lost in the last test, perhaps to memory.

The targets name 300 machines, and the first two questions are about that number, so no smaller cluster answers them. Six further machines send the traffic.

## The third 300 machines

One cluster for two hours, loaded and filled once, and restarted with each build. Every row is one run of the evening's state. From the fourth row on, every
second node had `--memory-limit 4GB`, to test whether the page cache made machines vanish. Only answered queries count toward the CPU.

| build | machines | rate | failed | p50; max | scan CPU | median reads | column cache |
|---|---|---|---|---|---|---|---|
| `e3290db0`, first queries after the load | 296 | 2/s | 0 of 80 | 8.9; 45 s | 86 s | 52 MB/s | |
| `7bc06cb9`: projections built in the background, new searches | 293 | 3/s | 0 of 120 | 1.5; 3.7 s | 31 s | 27 MB/s | |
| The same | 293 | 12/s | 2,281 of 3,092 | miss | 35 s | 75 MB/s | 1.3 GB |
| `25605154`: summaries evicted last, rarer speculation | 290 | 3/s | 0 of 180 | 0.9; 2.8 s | 26 s | 23 MB/s | |
| The same | 290 | 6/s | 256 of 600 | 17 s; miss | 35 s | 70 MB/s | |
| `d1ab6b22`: no cold takeovers, shares move at most every 45 s | 290 | 3/s | 0 of 200 | 0.6; 2.6 s | 24 s | 16 MB/s | |
| The same | 290 | 6/s | 3 of 600 | 1.8 s; miss | 23 s | 12 MB/s | |
| The same, as a machine vanished | 289 | 5/s | 116 of 500 | 9.8 s; miss | 25 s | 23 MB/s | 1.4 to 1.5 GB |
| The same with no memory for projections | 289 | 3/s | 0 of 120 | 1.0; 3.7 s | 42 s | 18 MB/s | |
| The same | 289 | 6/s | 62 of 450 | 5.8 s; miss | 35 s | 5 MB/s | 2.3 to 2.4 GB |

The answers to the three questions:

1. **The day does not hold, and neither does its evening.** Under load, shares and takeovers moved to users that were not cached. Each move evicted the node's own
   share and started builds of projections, which made the node look slow and moved its share again. On one profiled node, background threads took more CPU than scans.
   Goodput fell to 3 queries/s with the median machine 22 to 24% idle. Keeping work on cached users removed most of that, but a few nodes that read from disk still stall every query.
   Most of the nodes that were awaited in the last row had the explicit limit, so the experiment on memory probably made that row worse.
2. **Scattered placement works at this size.** Staging took as long as on the ring. Eleven losses were repaired or under repair without an operator, and the fullest node ended at 1.09 times the mean.
3. **Machines still vanish, and the cause is still unknown.** Five went with `e3290db0`, five around `7bc06cb9`, and one later, which had no explicit limit. Their host showed
   all their memory in use, page cache included. A sampled guest had 430 MB available. One loss says nothing about the explicit limit.

A night at 10/s began in the collapse of the third row. It was stopped after 460 s, with its load still staging. Near its end the status once showed 67 nodes as not up and 14
partitions as unavailable, for under 15 s. The leader's log declared none down. That was not explained; the load then entered through all nodes, and this network delays packets to a peer
that was silent for half a minute.

### Wrong guesses

- **That six local nodes would show the limit.** They held 9/s with nearly the code of the second row. They form two fixed groups at one speed, so their shares hardly move.
- **That cheaper scans with everything cached are cheaper on a node.** Projections and summaries take their memory from the column cache, which had 2.1 to 2.6 GB in the
  previous test. The mix costs 0.56 ns per stored event here, and time decay is a quarter of it.
- **That giving up projections would then help.** The disk reads ended, but the held funnel took 135 s in place of 28 and reach 70 in place of 18, and the cores were the limit.
  A node needs both, so what it keeps must shrink: projections only for the share, and fewer bytes of columns.
- **That an idle helper may as well scan uncached users.** It evicts its own share to do so.

The previous test held 10/s on freshly compacted data with ranges in the past. Release 0.4.0 has not run in the evening's state at this size, so whether today's build is
slower than it there is unknown.

### The check

It did not finish. Three machines vanished while they ran the reference, and the ten that held a bot gave no result; the one that was inspected had run out of memory. So no answer of these runs
is checked. The shards of bots need a larger machine.
