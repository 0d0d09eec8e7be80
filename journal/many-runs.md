# Scanning many runs for the price of one

**Problem.** Published figures came from compacted data and ranges in the past. With a day of the feed in the delta and ranges that end
now, the eight shapes that do not count every impression cost 1.2 to 1.5 times as much on narrow data, and more on wide logs.
[Projections](projections.md) took over the other two. Time windows add further runs.

**Method.** One node of release 0.4.0 loaded 100 million events, compacted them and took 10.8 million live ones. Each build opened a copy of
that directory, and its answers were compared with the release's. The machine ran compilers at a load average of 90 to 290, and equal runs
differed by up to 40%. So two builds ran at once on a core each, and only pairs are comparable. Even those differ by up to 15%.

## What each change gained

CPU ns per stored event. *Wide* has 667 events per user and *tiny* 20.

| change | queries | before | after |
|---|---|--:|--:|
| Cached numbering in hash order; minor runs end no unit (consecutive runs, not a pair) | seven shapes, tiny | 0.62 | 0.44 |
| | the same, wide | 0.21 | 0.18 |
| Time decay numbers its groups by id, also for several fields | time decay, wide | 1.86 | 1.65 |
| Narrow sums, an earlier switch to ids, prefetches among the weights; all of the above too, against 0.4.0 | time decay, wide | 1.36 | 0.94 |
| Later runs open lazily in paths, and searches drop exhausted cursors; the same | paths after a click, narrow | 0.70 | 0.52 |

The changes of each of the last two rows were not timed apart, nor were the table for the codes of other runs and the faster spelling of amounts. A later
pair showed smaller gains: 18% for time decay on wide logs, none on narrow data, and 12% for those paths.
Saving an audience of 81,000 of 150,000 users went from 2.7 to 0.9 CPU seconds, in separate runs, once a sample remembered which outputs are positive.

**Numbering.** Each query linked every user of a delta block to the first block, ranked them, and translated sets one user at a time. Users
whom the first block lacked went through a hash table. Numbers now follow the order in which all blocks store users, so translating a set is
one `pdep` for 64 users, once per source. The merge of a block with the list before it is cached as two bits per user. Major runs come first
and the smallest last, so the run of the latest second invalidates nothing, and costs a search for each of its own users. That needs units
that stay the same while small runs come and go, and whatever share of the hash space the balancer assigns.

| rejected on paper | why |
|---|---|
| Bitmaps for each pair of blocks | Every set operation would visit all pairs. |
| Keep the merged hashes with each list | Eight bytes per user and list, and a pass over all users for each new small run. |
| Number only the blocks that have a source | Each selective filter would make a list of its own. |
| Merged copies of the hot columns in the cache | Conditions, indexes and ties all work on the codes of a run. It is a second storage format. |
| Many short time windows | A cursor costs about 6.5 ns per user, type and run, and no kernel removes that. Windows are four weeks long instead. |

**Costs.** The ids of a run's users are read once to merge it, as before. Each merge takes two bits per user of all runs, in place of four
bytes per user of the delta. Loading is unchanged. Time decay by a large property keeps 16 bytes per possible
group and thread, once that thread has read as many touches as there are groups.

## The final comparison

The pairs on the busy machine showed the whole mix 1.7 times cheaper than in 0.4.0 on narrow data, 4.4 to 4.7 times on wide and 8 to 9 times on tiny.
**Those gains did not hold.** Three alternating runs on a machine without other work gave 1.3, 2.5 and 5.0. There each build
loaded its own data, with another seed, and used 8 cores in place of one, and the commit was a later one. Which of these explains the gap was not examined.
Medians in ns per event, 0.4.0 and then commit d52c6a42:

| shape | narrow | wide | wide, purchase rate 0.017 | tiny |
|---|--:|--:|--:|--:|
| first touch | 0.39, 0.39 | 0.21, 0.20 | 0.41, 0.40 | 0.54, 0.25 |
| last touch | 0.62, 0.62 | 0.34, 0.33 | 0.94, 1.15 | 0.66, 0.38 |
| time decay | 1.93, 2.35 | 3.14, 2.95 | 4.28, 4.01 | 2.04, 1.88 |
| reach | 1.71, 0.47 | 6.67, 1.15 | 5.20, 1.10 | 15.3, 1.43 |
| funnels | 0.70, 0.73 | 0.53, 0.47 | 0.52, 0.43 | 2.23, 0.74 |
| held funnel | 2.68, 0.92 | 7.10, 1.03 | 6.12, 1.14 | 14.9, 1.13 |
| paths | 0.60, 0.60 | 0.35, 0.28 | 0.36, 0.31 | 0.81, 0.53 |
| retention | 0.37, 0.37 | 0.25, 0.25 | 0.22, 0.21 | 0.50, 0.37 |

Nearly all of the gain is the projections'. The changes above show clearly only on tiny. Time decay on narrow data was 8 to 38% slower in every pair
of runs, and last touch with realistic purchases 2 to 37% slower; neither was profiled.

## Roofline

Narrow data, in ns per event. The searches are bound by the cache lines of [their estimate](search-kernels.md#roofline), at 10 GB/s a core. Time
decay reads a fifth of the events, and its exponential and its two sums take about 1 ns for each. Returning 10,000 rows adds 0.08 at this size.

| shape | roofline, estimated | measured, with all cores busy |
|---|--:|--:|
| funnel of three steps | 0.01 | 0.46 |
| filtered funnel | 0.14 | 0.80 |
| retention | 0.07 | 0.35 |
| paths after a click; before a purchase | 0.08; 0.04 | 0.76; 0.34 |
| last touch; first touch | 0.11; 0.05 | 0.69; 0.38 |
| time decay | 0.2 | 1.87 |

The profiles are flat: no function has more than a third of a shape, and the rest is spread over cursors, searches and results.

## Wrong guesses, and what was left

- **That hashing was a third of time decay, so ids would save a third.** They saved 11% at first. The table was cleared, widened to 128 bits
  and walked in every query, and the switch came late. Sums now stay narrow unless one of them is large.
- **That a major run always has a block.** After a split it may have none in the store's range, and a minor run's users got no unit. The randomised
  tests found it, at one seed in 200.
- **That incremental builds measure like others.** Their engine is 10 to 20% slower, which hid the first gains.
- **Charging 2 KB for each section** of a run with very many event types repeated [an attempt that had failed](bugs/bug-stored-event-types-exhaust-memory.md),
  and was reverted.
- URL filters spend 70% in the [automaton](text-search.md). Only a cache of evaluated conditions would gain much, and none was built.
- A stored rank of each rare event among the frequent ones would replace about 60% of the searches, which are 11 to 17% of a shape. Not built.
- The random mix spreads its cost over the per-user work of a dozen funnel algorithms. Only frequencies got a flat pass.
