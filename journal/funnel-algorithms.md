# Funnel algorithms

## Problem

Every step-1 event is a new attempt, steps need distinct events, tied events match in any order, and a breakdown needs
the depth of every attempt. The obvious algorithm costs attempts times events.

## Without groups: raise lower bounds

Every rule (order, window, exclusion, step limit, distinctness at one timestamp) bounds the time of some step from
below, and the bounds are monotone. So the earliest chain is a least fixed point, found by searching from each bound and
raising whichever is broken. No bound ever falls. `funnel_basic` takes 35 ms of CPU on 300 million events, as it reads
about three timestamps per user. Ties need a bipartite matching, which runs only when two steps that accept the same
type land on one timestamp.

## With groups or a held property: one backward sweep

Options considered:

1. **The search, once per group or held value.** Near-linear without exclusions. With them, each of 5,000 campaigns can
   walk the same million events of a bot. Rejected. A per-depth variant served the rarer options until the sweep
   replaced it.
2. **A backward sweep over all steps, starts included.** Linear for every combination, but a swept event costs about
   40 ns, and the starts are usually the 240 million impressions.
3. **The sweep over the later steps only, then the starts in bulk.** Chosen. The sweep yields, for each event of step 2,
   the earliest start that reaches each depth. Starts are then counted by time range, or joined on the held value in one
   pass. Starts that another step also accepts still go through the sweep.

A dense later step made option 3 slow too, so the sweep now looks up only the successors of a sparse step. CPU
milliseconds on 300 million generated events with bots, on a busy machine:

| query | all events swept | successors looked up |
|---|---|---|
| impression, click, page view, purchase, filtered, by device | 1,074 | 647 |
| 32 alternating steps by device | 184,800 | 59,200 |
| three page views by page | 2,160 | 3,944 |

The last row was a wrong guess: a look-up costs about three swept rows, so it must not replace reading a step of similar
size. With that threshold the query takes 2,412 ms.

## One sweep for every option

The first sweep made one item per event and step, and knew neither `within`, `time_to_convert` nor a later breakdown
step. Those ran one search per event and depth, with counters of their own. Forty queries on 30 million events showed
worse cases than the known ones: 8.8 µs per event for 32 steps that match everything, and 70 s for a held property after
step 1 on the bot with thousands of events per timestamp.

Options considered:

1. **Forward, one step at a time.** Valid chains are closed under the minimum and the maximum of their times, so the
   starts that reach an event form an interval, and each step is one two-pointer pass with no vector per event. Not built:
   it needs a bot's whole lists in memory, and held values break the intervals.
2. **The search, with jumps over ranges of starts.** Constant memory, but quadratic in the steps, and an exclusion or a
   limit leaves no jump. Not built.
3. **Keep the backward sweep, and make an event one item with a set of steps.** Chosen.

What it took, beyond that:

- **Limits** need the entry time beside each finish time. This is exact only where an earlier chain is never worse, which
  fails up to the first held step. `within` stays refused there.
- **A later breakdown step** needs the latest start of each of its events. A forward pass finds it, with a saved state per
  slab, so memory stays bounded. With a held property that pass would need a state per value; this stays refused too.
- **Ties** get one matching for a start that no other step needs. Only the at most 31 events that this chain takes are
  then tried alone, which removes the cost of events times values.
- **A user is final** once all of at most 64 groups are at full depth. That ends most bots after one slab.
- **Searches have a budget**: what reading the user would cost. Beyond it, or at a tie that needs a matching, the user is
  swept. Adjacent and any order use the same slabs, which removes their term in pieces times events.

CPU ms on 30 million generated events, engine only, single runs at a load average of 60 to 190 on 32 cores, so only
factors above 1.5 count. The rows hold several changes each, except as noted below.

| query | ordinary users, before | after | three bots of 10 million, before | after |
|---|--:|--:|--:|--:|
| 32 steps of any type, by campaign | 265,490 | 3,264 | stopped | 2,800 |
| 32 steps of any type within 10 minutes, no groups | 11,648 | 4,358 | 5 | 3 |
| any order, 8 steps of which 7 match everything | 38,250 | 1,266 | 122,393 | 1,205 |
| adjacent, the same steps, by campaign | 14,861 | 1,090 | 28,135 | 919 |
| three impressions and a purchase, steps 2 and 3 held, by campaign | 130 | 119 | 70,384 | 51 |
| two impressions and a click, all held, by campaign | 1,596 | 535 | 4,471 | 596 |
| three page views, by the page of step 2 | 1,315 | 151 | 76 | 176 |
| four steps, by the page of step 3 | 428 | 405 | 95 | 463 |

With both builds sharing one core at the same time, which cancels the load:

| impression, click, purchase unless stated | before | after |
|---|--:|--:|
| `time_to_convert`, by campaign | 1,005 | 188 |
| `within`, by campaign | 767 | 153 |
| three page views, by page | 363 | 139 |
| by three properties | 199 | 159 |
| by campaign | 100 | 110 |
| steps 1 and 2 held, by device | 253 | 291 |
| by the campaign of step 2 | 93 | 134 |

The last three are the price of one algorithm: the sweep has no join for held starts, and does not skip the events of a
group that is already at full depth.

Changes that were timed alone:

| change | query | before | after |
|---|---|--:|--:|
| Keep the row slices in registers; compile the loop without limits separately | 32 steps of any type | 8,749 | 5,825 |
| Without limits, copy the next step's row instead of taking two minima | the same | 5,825 | 3,547 |
| Pass interchangeable tied events one by one; vectorize the other ties | 32 impressions, seconds, 10 million events | 8,002 | 826 |
| Let the search continue through a tie of distinct events (with the previous row) | 32 alternating steps, the same data | 1,508 | 439 |
| Search four chains before reading all events, and stop at a final user | adjacent, three steps | 314 | 69 |
| Prefetch all timestamps of the starts; count by run codes | by campaign | 163 | 110 |

Wrong guesses:

- Rows of 32 times were expected to cost 40 to 65 ns per event. They cost 290 at first and about 110 now: the index
  arithmetic and bounds checks of a step outweigh its four vector loads and stores.
- Ties were taken to be rare even with timestamps in seconds. They made 32 equal steps twice as slow as ClickHouse, which
  only the comparison on that shape showed.
- Counters with a stamp per group and three stores per event were no faster than a depth per group and a list of the
  user's groups. The list is simpler and was kept.

The sizes of slabs, parts and batches are far above those of the random scenarios. With all of them set to 1 to 3 and the
search budget cut, 2,500 tiny, 2,500 short, 40 long and 40 tied scenarios also equal the reference.

## Flat passes before the sweep

A mix that draws steps and options at random showed the sweep's price: 25 to 40 ns for each event that it cannot keep
out of its slabs, which is every start of a held funnel that is grouped by another property. Most of that is building
and merging 32-byte items. So each step is now decoded into its own columns, and joined to the next step in one backward
two-pointer pass. The passes give up, having recorded nothing, on a user with more than 16 MB of rows or with distinct
tied events that compete for steps. The sweep takes those users, and is the general strategy that the others are tested
against.

CPU ms on 100 million generated events. 0.2.0 and the new build ran at the same time, at a load average above 100 on 32
cores, which about doubles both; best of five.

| impression, click, purchase | 0.2.0 | flat passes |
|---|--:|--:|
| by the campaign of step 2 | 418 | 129 |
| steps 1 and 2 hold the campaign, by device | 621 | 366 |
| by campaign | 284 | 386 |

The last row is why a user with few later events and many groups still goes to the sweep, which gives one depth to a
whole range of starts. That left 451 ms against 350, in a run in which unchanged queries were also about 15% slower.

Over 280 random queries of all types, one run each, the mean fell from 2.38 to 1.53 ns per event:
funnels from 4.6 to 2.6, and held funnels from 7.7 to 4.2. The worst fell from 27 to 21. It holds the channel over two
impressions and a click, and has 30,000 groups and durations.

Changes that were timed alone, in separate runs on that machine, so only factors above 1.3 count:

| change | query | before | after |
|---|---|--:|--:|
| Depths of the starts between two clicks in vectors, instead of one by one | by campaign | 726 | 522 |
| One vector comparison for the steps in the window | held, by device | 510 | 366 |

What failed:

- **The first flat pass was twice as slow as the sweep by campaign.** Its loop had about 60 instructions per start, most
  of them bounds checks and reloads through closures. The compiler also left the count of steps in the window scalar, in
  two spellings, until it was written with vector types.
- **Searching back from each click for its impression** was meant to replace the forward join. With 5,000 campaigns and
  a click for every 36 impressions it takes 639 ms against 298, since a search costs as much as reading 40 starts. It is
  used only where the held property has too many values to be numbered in advance. There a click follows 480
  impressions, and the funnel costs a count by campaign plus two thirds.
- **Counting the users without a second step apart** made narrow funnels by campaign or device 20 to 30% slower while it
  was unconditional. It is now done only if they are the majority.
- **A scalar loop over merged adjacent events** gained nothing on the slabs: 1,749 ms against 1,970. It is now one vector
  pass per step.

No older fast path became needless. The batch search and the forward join are two or more times faster than the passes
on their shapes, and the sweep's bulk starts and neighbor searches still serve bots.

These passes were later replaced; see [decoded-lists.md](decoded-lists.md).

## Searching for held starts in batches

With many held values, each user who clicked went through the general scanner: about 110 of the 540 ms of a held funnel on
60 million wide events, or a microsecond per click. The clicks of many users are now listed, located among the starts by
one batched seek, and searched back from there, which takes about 25 ms. The starts are counted like a reach.

The same search was meant to replace the forward join too, at an estimated 30 ns per click. It takes about 110 there, since
a click every 36 impressions makes the seeks miss every cache line that the join streams: 434 ms against 256 on 100 million
narrow events. So both stay, and share the steps after the second.

The forward join itself has no large part left. Its stores of stamps run at about one per cycle and are a sixth of its
time. Builds were compared while sharing one core, which resolves about 2%; alternating runs could not resolve 10%.

| change, on narrow data with time ranges | held funnel | time decay |
|---|--:|--:|
| Prefetch up to 1,536 rows of the user after next, instead of 128 rows four users ahead. Kept. | -2% | -6% |
| The same into the second-level cache only | -2% | -5% |
| Eight searches for ranks at once instead of four, and no list of row numbers for unfiltered starts | 0 | 0 |
| One loop over blocks and pauses, without a branch on their distances | +4% | |
| The engine compiled for x86-64-v3, or as one code generation unit; no time ranges | +3%, +1% | +1%, 0 |

## Known slow cases of the sweep

- 32 dense steps cost about 110 ns per event by campaign, and 300 ns with all steps held or grouped by step 16.
- A slab never divides a timestamp. It needs about 100 bytes for each event of one user at one time.
