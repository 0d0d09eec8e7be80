# Shares that stay in memory

**Problem.** 300 machines [held 3 queries/s](production-day.md#the-third-300-machines), because nodes read from disk, and no local rehearsal had held a night or a loss.
The suspect was the memory of projections beyond the share.

**Method.** Eight one-core nodes with a limit of 4 GB, scattered partitions, a billion events and a day of the feed, on a virtual disk without the page cache. Every run
restarted from hard links to the same files, and one executable switched each change by an environment variable. Compilers saturated the machine's other cores, so
a query's scans took 0.52 to 0.80 s of CPU in equal states. Failures therefore compare only roughly, and the counters, which are sums over the nodes, are the evidence. Each figure is
one run, and its answers were not checked. [Scaling](../docs/scaling.md) has the checked rehearsal.

## Where a node's memory goes

Of 3.1 GB resident in a steady evening, the allocator's rounding and gaps took 0.35 GB, projections 0.75 to 0.88, and the cache 1.6 to 1.9. The share's columns were
1.0 GB of that, summaries and expanded columns 0.1 together with the samples, and the filters for late events 0.04 to 0.13. Deltas that are merged in memory took up to 0.15 GB.
So the evening fits. It answered 12.6 of 14 queries/s with 81% of the cores in scans, and **goodput did not collapse**.

## The night

At 9 queries/s the night failed only in the 30 s after the load's commit. Masks make scans costlier then, and each node merges its deltas and builds their projections at a time of its
own. That made it look slow for a few seconds, so its share moved within about two. The new node read those users from disk and built their projections, at about half a
second for a tenth of a share, and looked slow in turn. Scans waited for the disk a quarter of the time, and background threads had up to 48% of a core.

| night at 9/s | failed | displaced columns | rows built | scans' disk time, per query on the critical path |
|---|---|---|---|---|
| Before | 117 of 1,864 | 0.2 to 0.8 GB per node | 55 to 73 million per node | 0.01 s |
| Only freeing distant projections, and the nominal shares below | 234 of 1,323 | 0.7 GB on the sampled node | 150 million on it | 0.02 s |
| All changes but the slow mean of speeds | 361 of 1,473 | 11.6 GB | 2,133 million | 0.03 s |
| All but the longer wait for a snapshot | 86 of 1,760 | 0.08 GB | 491 million | 0.00 s |
| All, and longer pauses of background jobs | 7 of 1,604 | 0 | 403 million | 0.00 s |

**The gain is the slow mean.** Shares now follow the mean of 30 s of scanning, which is held within a factor of 1.5 of the old estimate. The cost is that a node which
was slow or bypassed needs that long for the last third of its share.

## Less memory and changing speeds

The evening at 7/s for 80 s with a limit of 3.4 GB, which leaves the cache of the 300 machines. A seeded busy loop took up to a third of each core, for 35% of the time in periods of 3 to 10 s.

| | failed of 550 | scan CPU of a query | projections; cache, per node | displaced columns | scans waited for the disk |
|---|---|---|---|---|---|
| No change to shares, projections or failover | 70 | 0.80 s | 0.80; 1.25 GB | 6.7 GB | 70 s |
| All but freeing projections | 65 | 0.74 s | 0.77; 1.23 GB | 0.2 GB | 23 s |
| All | 0 | 0.56 s | 0.66; 1.37 GB | 0.001 GB | 3 s |

The last row ran while the machine was faster, so its lack of failures is not the change's alone.

## Nominal shares

Levelling is nearly a linear program, so it passes a change along a chain of nodes. It now also pays a quadratic cost for the distance from the shares of equal speeds, which
needs no state. These figures are computed by the solver, for the 300 nodes of its tests with speeds from 1 to 2. Each speed then changes by up to 10%, in ten draws.

| weights of movement; of preference | stores per node | longest scan | new users of a node: mean, most | shares moved by a death |
|---|---|---|---|---|
| 0; 0.01, as before | 4.0 | 1.015 | 9%, 38% | 11.5 |
| 0.03; 0.01 | 4.8 | 1.023 | 6%, 24% | 6.4 |
| **0.05; 0.02** | 4.7 | 1.034 | 6%, 24% | 5.0 |
| 0.1; 0.02 | 4.9 | 1.050 | 5%, 22% | 4.0 |

Its effect on running nodes was not measured alone. In a prototype, moving from the shares of each node's own long-run speed was no better than this.

## Changes that were not measured alone

- **Later hedges under load.** In the first failed nights, completed hedges took up to a fifth of the scans' CPU, at two to six times the cost per user.
- **A longer wait for the snapshot under load.** A busy node took over 0.3 s to apply a load or an expiry, and its share went to replicas that had not cached it.
- **Only stores with a quarter of their users in the share merge outside the budget,** since nominal shares have more small parts.
- **The page of event ids stays open** while a load compares its rows with their live copies. `read_event_id` and `read_column` were a third of the preparation's profile, and are now about a twentieth.

## Wrong guesses

- **That freeing projections is the cure.** Alone it made the night worse: a share that moves back must build them again. It pays only once shares are stable.
- **That the shares of 300 nodes move chaotically.** Noise of 10% moved 9% of a share. But some node always got 38%, and the noise came from 2.5 s of samples and was then kept for 45 s.
- **That the expiry's reads evict the share.** They already bypass the cache.
- **That pauses of 0.5 s in place of 0.1 s would hold a load to its tenth of a core.** It still had 14 to 17%, and jobs may hold a lock, so that was dropped.

## What the rehearsal still missed

- **A night at 10/s.** With no column displaced, the cores were 94% busy. For 30 s after the commit, costlier scans and the merges with their projections do not fit together.
- **A loss at 8/s.** Its 35 failures came as the repair ended. It was not profiled. Each changed partition changes the nominal shares too, and a new replica gets its share
  at once, with nothing cached. Warming it first, as after a restart, is the next thing to try.
- **The tail near saturation.** With a median of 2 s, some queries took 15 to 17 s. In the evening at 12/s the costly shapes had the longest tails, probably because cheap queries pass them.

## The reference and bots

The check of a bot with 10 million events and ten answers peaked at 3.55 GB, and at 3.10 GB with the rarely used fields of a version boxed. The rest is mostly
48 bytes for each reference to an event, of which it keeps two, and the generated rows. Whether that suffices on a 4 GB machine, beside the live rows of its other shards, is untested.

## Not examined

The elections of a leader under 4.5 million events/s, three times the peak feed, and fewer bytes for a share's columns. None of this has run on separate machines.
