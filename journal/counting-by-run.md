# Counting in the codes of a run

## Problem

On 60 million wide events and 16 threads, reach by 200,000 campaigns took 419 CPU ms, the top 1,000 of 2 million creatives
1,209, and the top 100 campaigns by day 927. That was up to three times their cost on 4 threads. Every thread had a counter
for each id of the node, which it cleared and which another thread then summed: 30% of the profile for creatives. Every
event was translated from its run's code to that id, and every user, however small, got a cursor.

`top-groups.md` had rejected counting in run codes, because a thread saw about one unit of each run. That took the order of
the units as given.

## Method

The machine ran compilers on all its cores, at a load of 35 to 220 on 32, and the first touch of a page was dear and erratic.
Figures are CPU ms of the whole process with 16 scan threads. Only the table of results comes from alternating runs; the
steps were measured minutes apart, and differ by up to 30% for that reason alone.

## Roofline

Reach reads 55 million codes, which hold 8 million distinct pairs of user and campaign. The 16 runs have about 100,000
campaigns and 470,000 creatives each. A stand-alone loop over one such run, nanoseconds per event, least of 25:

| update of a table by code | campaigns | creatives |
|---|---|---|
| 8-byte cell with a stamp | 2.05 | 6.96 |
| the same, after a pass that prefetches the chunk's cells | 4.53 | 2.95 |
| **the same, prefetching 48 events ahead in the loop** | 1.76 | 2.62 |
| 4-byte counter without a stamp, prefetching ahead | 0.96 | 0.86 |

So the rows cost 100 ms for campaigns and 145 for creatives, and the pairs 8 ms for campaigns. The separate prefetch pass,
which the earlier design used everywhere, more than doubles the time of a table that nearly fits the second-level cache.

## Steps

| change | reach | top creatives | by day |
|---|---|---|---|
| Before | 368 | 933 | 1,018 |
| Groups are run codes, and move to a few shared tables by id when the run changes; large users are read as slots | 207 to 300 | 442 to 645 | 1,004 |
| Threads stay in one run; users with one entry get no cursor; periods are dropped at once if a run has too many values | 39 to 45 | 204 to 258 | 395 |

The parts of a row were not timed apart. In the profile before the last row, cursors and windows of small users took 45%
of reach, and emptying tables once per unit 9% of reach and 22% of creatives.

- **Shared tables.** A thread locks one of at most four for a whole move. Atomic additions or buffers per shard were
  estimated at twice the cost per entry, and one table would have serialised the wall time.
- **Deltas.** A user's rows in other runs are translated to the codes of the main run through a reverse table, which is built
  on first use. Values that the main run lacks get further codes.
- **Several fields.** The other fields are digits below the code. Campaign and device went from 888 to 312.
- **Order of units.** A node that scans only a share of the users opens the first half of its runs, so that another replica
  can still take over the rest.
- **Translation.** Threads used to translate the same block at the same time, and handed over the dictionary's lock every
  1,024 strings. They now claim blocks of 8,192. The first top creatives went from 2,886 to 1,310, of which 750 were page
  faults that the second measurement did not have.
- **Selective counts.** The matches of the entries that an index leaves are listed in full chunks, with their columns
  prefetched. Testing and gathering fell from 35% of the profile to 20%, and the rest is flat.
- **Periods.** A count whose first unit has an event for every four possible groups uses an array of up to 1.4 million of
  them. Campaign, device and day on 100 million narrow events went from 2,373 to 658 on 4 threads.

## Results

Median of 5 (first execution), in three alternating runs. The second column includes other work on the scan.

| query | before | after |
|---|---|---|
| reach by campaign | 303, 293, 320 (286 to 303) | 38, 34, 40 (36 to 45, after the funnel) |
| held funnel by campaign | 447, 452, 461 (713 to 910) | 112, 100, 116 (572 to 707) |
| top creatives | 796, 802, 689 (2,193 to 3,341) | 202, 208, 224 (1,215 to 1,519) |
| top campaigns by day | 677, 675, 677 (664 to 735) | 243, 276, 265 (233 to 282) |
| one advertiser by creative | 21, 18, 19 (43 to 54) | 12, 10, 11 (18 to 21) |
| reach in 17 of the 30 days | 301, 261, 300 | 182, 208, 209 |
| reach by campaign and device | 803, 763, 751 | 290, 322, 347 |

On 1, 4 and 16 threads, reach takes 29, 32 and 38, and top creatives 162, 174 and 208. On 240 million events of
`userseq generate --shape wide`, in one run each, reach went from 998 to 191, top creatives from 1,737 to 1,197, by day from
1,900 to 1,407, and campaign and device from 2,152 to 1,008. Users repeat creatives too rarely there for slots, and two
thirds of the time are misses in the cells.

**The second execution pays for the slots.** Deriving them costs more than a pass over the rows, so a section does it on the
second request. Reach alone on a fresh node takes 311, then 537, then 38; at 240 million events the second took 5,879 once.
With the first version of the derivation, doing it at once made the first reach 3,333.

## Bytes between nodes

On 24 nodes with 240 million events, time decay by campaign made an inner node send 780 KB. Its list of 40,000 bounds carried
every bit of two fixed-point numbers. Bounds are now widened to a unit of about 1/64 of the largest unlisted size, which
leaves 408 KB and the same two rounds. [`shape-measurements.md`](shape-measurements.md) has the other queries.

## What failed

| attempt | result |
|---|---|
| A 4-byte cell with an 8-bit stamp, compared and added with one carry, in place of a 16-bit histogram and a sweep per user | 0.74 against 1.18 ns alone, but 0 to 9% slower in narrow queries. |
| A bit for each of 16 users in that cell, and a sweep per 16 users | Kept. Within 10% of the histogram either way. |
| That loop without bounds checks, with its codes loaded first, or with two tables | 0.36 to 0.39 ns against 0.40. A plain store takes 0.26, and the loop is 40% of a narrow reach, so little is left. |
| Counting a part of an entry by its rows' slots, for 5,000 campaigns | 111 against 70 ms. It is used only for large tables. |
| Hashing the codes of a selective count, and translating them once per run (the commit "Translate the codes of a selective count once per run") | First execution 13 to 18 against 17 to 25, but later ones 1 to 3 ms slower, for one row per run and value. Reverted. |
| Fewer threads for a selective count | 12 ms on 1, 4 and 16. |

Not built: ranking each run's codes and translating only the candidates. The second round names groups by hash, which needs
every string, and 10,000 top groups would need half a million searches in dictionaries. Counts stored per run would serve
only queries without a range or a filter.

## What is left

An integer field has no codes, so its groups are still hashed per thread and merged as rows: 730 to 970 ms for the top placements.
So are the groups of every analysis but counts and the first step of a funnel. A sum doubles the cost of a pass over the rows.
