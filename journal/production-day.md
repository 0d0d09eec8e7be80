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
