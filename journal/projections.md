# Counting distinct users without visiting them

## Problem

With a day of live events in the delta and ranges that end now, reach and the held funnel by campaign were 48% of the CPU time of the analyst
mix on narrow data, and 78% on wide logs with 667 events per user. Both count distinct users per group. The scan did that user by user: it decoded every
impression, translated the delta's codes to those of the base, and updated a stamped counter for each.

## Method

100 million events in the base and 10.8 million in the delta, on a machine whose other cores ran compilers. The same query varied by up to 1.8 times
between minutes, so each comparison below alternates the two versions, query by query, on one core. Figures are nanoseconds of CPU per stored event.

## Roofline

A core streams about 22 GB/s. A count reads 2 bytes of time and 1 bit of segment ends for each impression, 0.82 of the events: 0.08 ns. A
filter adds 2 to 4 bits. Each group of each cell costs about 3 ns, which is under 0.01 ns per event for 5,000 campaigns and 0.06 for 200,000. A held funnel on narrow data
also reads 12 bytes of links and 8 of time for each click, 0.03 ns, and spends about 10 ns of dependent instructions on it, 0.2 ns.

## The layout

| option | verdict |
|---|---|
| One projection for each run, in its codes, with the users of each pair of runs subtracted | Every run pays for every group, and time windows would multiply that. Kept only for deltas. |
| One projection for all runs | A rebuild takes 12 ns per event, and the delta's largest run is replaced every minute or two. |
| **Parts of one or more runs, in the node's ids, with cached overlaps** | The base's windows share a part, and each delta has its own. Chosen. |
| For each row, the time of the previous row of its user and group | One comparison per row and no carries, but any filter changes which row is the previous one. |
| The distinct values of each user, in user order | Already built for unfiltered, whole-range counts. A range or a delta falls back to rows. |

The other options were estimated, not built.

- **Overlaps.** Two parts order their shared segments alike, so `pext` and `pdep` carry a bitmap from one to the other. That is 0.02 to 0.04 ns
  per event for a day's delta. Its first design, a list of pairs of indexes, would have cost 1 ns per segment.
- **No exact times.** A source row or the low bits of the time would take 3 to 4 bytes per row, and double the memory. Rows in a cut bucket are one in 30,000, so
  they are looked up in the runs. Handing their *users* to the old scan looked simpler, but on wide logs a third of all events belong to users who have an event in any given minute.
- **Cells** are hash ranges of their own, since the blocks of different runs do not line up and shares cut anywhere.

## Held funnels

The first version counted only step 1 from the projection, and searched back from each click in the runs. On narrow data that took **8.2 ns against 1.8
before**: live clicks often have no start, so the search read the whole window, across dictionaries, row by row. On wide logs it took 3.0 against 6.0.

So clicks and purchases got projections too, with exact times, and each click a cached range of rows in the other steps. The latest start is then the last set bit of the
filter's bitmap in that range. Caching the start's time instead would have been faster, but is wrong under a filter or a `to`.

A funnel that holds nothing is the same algorithm without a key. It pays only for small users: with hundreds of events each, searching a user ends early and costs
the same 0.3 ns.

## Results

Each row switches one mechanism on, for the queries of the analyst mix that it concerns.

| mechanism | data | without | with |
|---|---|--:|--:|
| Reach from a projection | narrow | 1.52 | 0.27 |
| | wide, 667 events per user | 6.38 | 0.61 |
| The held funnel from projections | narrow | 2.43 | 0.59 |
| | wide, 667 | 7.09 | 0.46 |
| Step 1 of the other funnels from a projection without a key | wide, 20 | 2.29 | 1.01 |
| Those funnels wholly from such projections | wide, 20 | 2.21 | 0.69 |
| Step 1 from bitmaps over the stored columns, where no projection has room | wide, 20 | 2.21 | 1.29 |
| A grouped batch search counts its own large users, rather than splitting off those who lack step 2 | narrow; wide, 667 | 1.06; 0.63 | 0.92; 0.46 |

The last two rows come from consecutive runs. Whole nodes with production's memory, 2.1 GB, against release 0.4.0 and without other changes:

| analyst mix | 0.4.0 | with projections | their memory per event, with 12 GB | the query that builds them |
|---|--:|--:|--:|--:|
| narrow | 0.80 | 0.44 | 3.7 bytes | 35 ns |
| wide, 667 | 1.65 | 0.41 | 2.9 | 27 |
| wide, 20 | 6.01 | 1.45 | 4.1 | 42 |

Reach is thus about three times its roofline, and the narrow held funnel 1.5 times. The first pass over the times runs at the memory's speed. The rest is
the passes over bitmaps in the second-level cache, the groups and, on wide logs, ranking 200,000 groups, which does not grow with the events.

With 20 events per user, the projection takes memory that the column cache needs at this limit, and the other queries were up to 2 times slower in that run.

One more attempt failed. Streaming the pieces of small users who also have a delta, and sorting their events by user, gained 9% on a count by a small property, and was removed.

## Admission

Building on the second request was a loss in the random mix: 140 queries built 394 million rows for 15 uses. A projection now needs ten requests, or three in 30 scans.
A projection without a key saves about an eighth of what one with a key does, and under production's memory only one of the two fits a node that scans all that it stores. So
displacement weighs them.

Adding an attribute rebuilds the parts, since a part cannot find its source rows. So a build includes the attributes of all recent queries of the same events, also of
those that no projection answers.

## First executions

One run on wide logs with 667 events per user. Each cell has the first execution, and the next two.

| state | held funnel | reach by campaign and device |
|---|---|---|
| 10 s after a restart | 0.49; 0.29, 0.29 | 0.44; 0.41, 0.41 |
| at once after a compaction | 0.64; 0.46, 0.58 | 0.90; 0.45, 0.44 |

A query that arrived during the build after a restart waited for it. The simulation found one bug that no answer showed: the pass was suspended with its memory account
set, so other scans inherited a cancellation, and failed over. The same code ran outside the scan pool on a node with one thread.

## Surviving a night

In the first rehearsal of a production day, a night raised the held funnel from 1.40 to 2.38 s. A part was valid only for the masks that it was built
with, so every load, erasure and expiry rebuilt it in the next query. So did a restart, a new attribute and a change of shares.

The figures from here on come from a program that links only the storage and the engine. It has 100 million events and five deltas in three stores, one thread and
1.05 GB for scans. Other work overloaded the machine, and equal runs differed by up to 20%. A core streamed 12 GB/s, not 22.

| option for hidden rows | verdict |
|---|---|
| The source row of each row | 3 to 4 more bytes per row. |
| Replay the sort for the part's mask | Half a build, also for one erased user. |
| Let the storage reveal expired rows, and clamp the range | Covers only expiry. |
| **Parts include hidden rows; a time and a sparse bitmap hide them** | Chosen. An expiry costs one look per user. Other rows are looked up, or the visible ones if they are fewer. |

Only the last was built. It needs a fixed order of tied rows, so that the `n`th row of a bucket in the runs is the `n`th in the part.

| narrow data, one run | first reach, before | after | first held funnel, before | after |
|---|--:|--:|--:|--:|
| no change | 0.5 | 0.5 | 0.6 | 0.7 |
| five users erased | 21.1 | 0.7 | 15.6 | 0.8 |
| a day expired | 21.3 | 1.0 | 17.2 | 1.0 |
| a load replaces 97% of the delta | 1.0 | 1.4 | 2.8 | 1.0 |
| a load replaces 30% of it | 1.7 | 2.8 | 4.4 | 0.9 |

After a load the old code used no projection for the rest of the run, probably because of the bound below. In the last row the query looked up the rows itself, at about 75 ns each. That is
slower than reading the runs, so a lookup now counts double, and a node starts it in the background when it applies the commit. That state was not timed.

**Missing cells.** A scan builds at most a 24th of a cell's rows, which costs about as much as reading its runs, and otherwise adds a pass over the runs of those cells.
Checking all cells before the scan would have been serial work, and holding their parts would have blocked eviction. If most cells are missing, the scan is a plain one, which a helper can shorten.
Missed cells are built outside the background budget. By estimate, the costlier scans would saturate the core and cut that budget to a tenth, so that 3 s of building would take 30 s.

**A wrong bound.** A projection was refused if the largest blocks of all runs together exceeded the memory for a build, although most of those runs have different users. A node with one thread
therefore had none on wide logs: reach cost 3.7 ns instead of 0.65. Now only a cell that is too large is left out.

One real node with one core, 55 million narrow events and 1.6 GB, in one run each. It had the changes up to "Small parts" and the cached bucket below. Times are in milliseconds:

| slowest query | before | after |
|---|--:|--:|
| steady state | 76 | 65 |
| the first 30 queries, which admit the projections | 3,324 | 756 |
| after a restart | 1,088 | 904 |
| after a day was erased | 1,010 | 126 |

A lone node thus misses the target of twice the later cost after a restart: its first query reads from disk, and the next 15 took up to 548 ms.

## Why a cluster paid twice as much

**Small parts.** A cluster was measured with its feed running, and one node without. Each new run of a few rows was linked by a pass over all clicks of the base, and
its overlaps by a pass over the base's bitmap. Both now start from the smaller part. A cell that a share cuts tested its users one segment at a time, and now takes two `pdep` per word, which was not timed alone.

| change, alone | data | reach | held funnel |
|---|---|--:|--:|
| 150 live events before each query, on the old code | narrow | 0.43 → 0.65 | 0.73 → 1.26 |
| Joins from the smaller part, under that feed | narrow | 0.65 → 0.55 | 1.26 → 0.96 |
| A cached bucket in each link, reused buffers, no pass for absent nulls | narrow | 0.45 → 0.41 | 0.75 → 0.65 |
| Distances of nearest rows in place of that bucket, for 4% more memory | narrow | | 0.69 → 0.52 |
| | wide, 667 | | 0.58 → 0.53 |
| Runs of ids, for queries about one advertiser, for 6% more memory | wide, 667 | 0.47 → 0.21 | 0.60 → 0.19 |
| The same change, on the analyst mix | both | about 4% more | about 4% more |

The first two rows are single runs with AVX-512, and the others have only AVX2. All changes together, as medians of three runs in random order, on queries that were not used for tuning:

| data | feed | reach | held funnel |
|---|---|--:|--:|
| narrow | none | 0.47 → 0.46 | 0.83 → 0.62 |
| | 150 events per query | 0.76 → 0.61 | 1.50 → 0.90 |
| wide, 667 | none | 3.74 → 0.65 | 6.13 → 0.57 |
| | 150 events per query | 3.64 → 0.84 | 6.03 → 0.85 |

Reading the buckets takes 0.14 ns at this bandwidth, so both shapes remain about three times their roofline.

These attempts failed:

- **Nearest rows as 64-bit times** gained almost nothing: AVX2 has four lanes for them, and one loop stayed scalar. As 32-bit distances they also spare the clicks' exact times.
- **Buckets as two arrays of bytes,** with the low ones read only where the high byte ties: 9.6 against 11.2 ns per 64 rows in a prototype. A third of the cache lines have a tie.
- **Several streams or other prefetch hints** left the bandwidth as it was.
- **A shorter loop for overlaps** still takes a sixth of reach. It was kept.
- **Searching for the groups of a sparse bitmap** gained 10% for one advertiser, and lost as much on wide logs, where a word has up to 64 groups.

## Selective queries built projections that they did not need

The comparison with ClickHouse fell from 21 to between 7.3 and 16.6 times. It runs each query six times in a row and reads the CPU time of the whole process. Waiting for
the node to idle after each execution showed that the background builds fall in executions two to five, so the median often includes one. For funnels and reach over all users
that is a real cost, paid once. A query about one advertiser also caused builds, since only a built part could show that the indexes are faster.

Now the largest run's index is asked first, and a query that it restricts to under 2% of the entries makes no request. That threshold is an estimate, and was not tuned.
One run of each build on a loaded machine, with equal answers in the last two rows:

| case | before | after |
|---|--:|--:|
| Funnel of one advertiser, 15 million events of small users: CPU ms of later executions; of its build | 7 to 9; 171 | 7 to 9; none |
| Its count by creative | 9 to 17; 995 | 12 to 16; none |
| Queries about one advertiser, 33 million events, 667 per user, limit of 800 MB: ns; bytes read per event | 1.50; 1.24 | 1.01; 0.62 |
| The same with 8 GB | 0.39; 0 | 0.41; 0 |

Under production's memory such queries are bound by cache misses: a section with one candidate user is read as whole columns. They stay far from the 0.1 ns that 30 a second
need, and only the smaller advertisers reach 0.23 with everything cached. Reading only the candidates' pages was not built. The comparison with ClickHouse was not repeated.

## What is left

Funnels with other options gained little: the random mix on small users is about as slow as before, in per-user overhead and hashed groups. User filters, periods, sums and conditions on numbers still scan the runs.
Each value of a second breakdown property is another pass, so campaign and device cost 2.5 times campaign alone. A query about one advertiser skips the other buckets, but not their
words in the later passes. The last bucket of each segment would answer step 1 of a range that ends now from 20 to 40% of the bytes.
