# Searching without cursors, and summaries of sections

**Problem.** Plain funnels, retention and paths had not become cheaper since 0.4.0, and [their profiles were flat](many-runs.md#roofline). With five layers
of deltas they cost about 1.55 times the compacted state. The aim was half their cost, on processors with only AVX2.

**Method.** An engine-only harness with 100 million events in three stores, 10.8 million live ones in four or five layers, 16 queries of each shape of the
analyst mix, and every column cached. The machine ran compilers at a load average of 50 to 120, and equal runs differed by up to 30%. So the old and the new
build ran time-sliced on one core, and only ratios are comparable. Instructions were counted with callgrind. All builds gave the same answers.

## Result

CPU ns per stored event with AVX2, on seeds that were not tuned on: the medians of three pairs, and the range of their ratios. Paths after a click are
timed with their summaries cached.

| shape | narrow | ratio | wide | ratio | roofline, narrow |
|---|---|---|---|---|--:|
| funnel of three steps | 0.33, 0.22 | 1.55 to 1.74 | 0.21, 0.11 | 1.76 to 1.89 | 0.01 |
| filtered funnel | 0.61, 0.39 | 1.53 to 1.58 | 0.33, 0.18 | 1.67 to 1.89 | 0.14 |
| retention | 0.26, 0.13 | 1.74 to 2.06 | 0.12, 0.06 | 2.08 to 2.41 | 0.07 |
| paths after a click | 0.53, 0.18 | 2.83 to 3.22 | 0.19, 0.09 | 1.97 to 2.04 | 0.08 |
| paths before a purchase | 0.16, 0.17 | 0.92 to 1.05 | 0.12, 0.10 | 1.08 to 1.19 | 0.04 |

With 20 events per user, and without the sets of codes, every shape was within 10% of before, in either direction.

**A real node did not confirm this.** It had one core, 16 stores, a limit of 2.1 GB and AVX-512, and its whole process was timed, background builds included. Its
build lacked the sets of codes, and summarised all paths in the second to fifth query. Its cache of 0.8 GB was full, so evictions decided.

| | funnel of three steps | filtered funnel | retention | paths after a click |
|---|---|---|---|---|
| narrow, before (three runs) | 0.50 to 0.60 | 0.96 to 1.28 | 0.38 to 0.43 | 0.77 to 0.96 |
| narrow, after (two) | 0.43 to 0.47 | 0.99 to 1.05 | 0.39 to 0.41 | 0.68 and 2.75; 0.3 while the summaries stayed |
| wide, before (one) | 0.45 | 1.54 | 0.34 | 0.43 |
| wide, after (one with paths, one without) | 1.20, 0.62 | 2.38, 1.50 | 0.53, 0.44 | 3.87 |

The summaries of paths were evicted and rebuilt, at about 13 ns per event, and on wide logs that also evicted the columns of other queries. Summaries are now
evicted last, and a block is summarised only once its queries have cost as much as that: after about 25 to 50 queries on narrow data, a few blocks in each. The node was
not measured again. In the harness, a cache of 780 MB on wide logs cut the gains of funnels and retention to between 1.2 and 1.3, and made the three steps without a breakdown 1.5 times
slower than before. The samples add about 4% to the cached columns, and are rebuilt after an eviction. A warm-up builds them, but no other summary.

## What each change gained

Narrow data; ratios of time unless stated.

| change | queries | gain |
|---|---|---|
| Units of up to four blocks, so that minor runs are opened less often | first and last touch, paths before a purchase | 1.02 to 1.12 |
| The finder with its samples, and a search for the latest chain, with those units | funnels | 1.2 to 1.36 |
| Cached periods of each entry, with the finder and those units | retention | 1.9 to 2.2 |
| Cached steps after each anchor | paths after a click | 2.3 to 2.6; 2,920 to 1,220 instructions per user |
| One table for tests of four-bit codes, and both offsets of an entry in one read | filtered funnel | 1,550 to 1,380 instructions |
| Groups are read only until all are known, and a test of their column is folded into the tables | funnels with a breakdown | 1.12 to 1.19 |
| Cached codes of each entry | the same | 1.15 to 1.2; 1.35 to 1.4 on wide logs |
| Longer prefetch distances, and loading the columns of entries in one pass | funnels, retention | 1.02 |

The samples were not timed apart from the finder.

## Wrong guesses, and what failed

- **That gathers would make a search cheap.** The first finder did every pass in eight lanes, and followed paths with one search per step. With AVX-512 it gained about
  1.4 on funnels and 1.5 on paths. With AVX2, where gathers, compression and 64-bit products are emulated, it gained 1.08 to 1.17. The second keeps users as
  bitmaps, is scalar per user, and compares sixteen samples and then sixteen rows at once. A search still takes about 160 instructions.
- **That memory was the limit.** A miss takes 211 ns here, but a twentieth of the data cost no less per event, and more prefetching gained 2%.
- **That paths through one event type would gain from the finder.** Walking the rows of one entry gained 1.1 on narrow data and nothing on wide logs, and was removed. A quarter of
  that shape is the table of paths and its hashes, and a tenth is opening units.
- **That building the summaries of paths costs 3 ns per event**, and that the harness, with its large cache, would show what they cost.
- Sets of time buckets per entry would decide most funnels with long windows, but few with a window of a day, whose steps share a bucket. Not built.
- The costly tenth of the random mix has no common cause: hashed groups, merges of decoded lists, and the automaton of URL filters each have 10 to 50% of a few queries.
