# Grouping by millions of values

Counts have since moved to the codes of a run: see [counting by run](counting-by-run.md).

## Problem

Grouping was tuned for 5,000 values. On 60 million wide events (200,000 campaigns, 2 million creatives, 3 million mostly
tiny users) reach took 1,300 CPU ms, the top 1,000 creatives 4,200 and the top 100 campaigns by day 14,800. A count for
one advertiser by creative took 950, though it reads 0.2% of the rows. The profile had four causes:

- Every string of a property was interned before the scan, on one thread, outside the budget and the timeout.
- Every thread permuted all its counters whenever it entered a run.
- One thread summed the counters of all threads, and encoded and sorted the key of every group.
- A table over 16 MiB was gathered whole, in shards, even on one node.

## Method

The machine ran compilers on all its cores, which are hyperthreads, at a load of 80 to 200 on 32. One binary varied by 40%
within minutes, and there were no hardware counters. Figures are CPU ms of the whole process with 4 scan threads. Loops
were compared in a stand-alone program that alternates them.

## Roofline

Reach reads 55 million codes of 18 bits, or 124 MB, which streams in about 15 ms. The rows hold 8 million distinct pairs of
user and campaign, and each pair is a miss in every table that a code passes through. Nanoseconds per event, least of nine
runs, for users of the real size distribution:

| tables per event | campaigns | creatives |
|---|---|---|
| code to id, id to group, counter | 6.0 | 14.1 |
| code to id, counter | 7.2 | 10.6 |
| the same, with a vector gather and a prefetch pass for the counters | 5.0 | 7.0 |
| **the same, with a prefetch pass before each table** | 4.5 | 5.2 |
| counter by run code | 4.2 | 6.4 |
| the same, with a prefetch pass | 2.0 | 2.3 |
| a 4,096-slot filter for repeated pairs, then two tables | 6.4 | 9.4 |

The wrong guess was that out-of-order execution would overlap these misses unaided. A separate pass that only prefetches
halves the time. With one table the bound on this machine is about 110 ms for reach, before any cost per user or group.

## Numbering

| option | result |
|---|---|
| Count in run codes, and translate once per run | Not built. Threads take units in hash order, for fairness and takeovers, so each sees about one unit of a run and would flush 130,000 counters for 400,000 rows. Deltas would need a map from ids back to codes. The estimate was a third off the loop for campaigns, and nothing for creatives. |
| **Translate large dictionaries on demand**, and keep the map while the run lives | Chosen. Once a sixteenth of a run's codes were asked for, a miss translates its block of 1,024. Lookups take a read lock, and only new strings the write lock. |
| **Number groups as they occur** | Chosen for sparse queries: nothing is proportional to the dictionary. The hash table becomes an array when its keys are dense. |
| **Renumber to ids** once one in 32 has occurred | Chosen for dense ones. It removes the third table. |
| Align counters with a run's codes | Kept for dictionaries of up to 16,384 values, where it still pays. |
| Count a large user by run code, listing new codes in the same loop | Failed: 1.7 against 2.0 ns for campaigns, and 6.4 against 3.6 for creatives. The address of each store waits for an earlier count. |
| **The same, listing them in a second, vector pass** | 1.35 ns for campaigns. Creatives still lose (5.2), so it is used for up to 2^18 codes. |

Small users share chunks, with the user of each row in a second array, so they cost no call and no mispredicted loop.
On narrow data, where they are rare, that pass cost 12% in cache misses, so a batch of large users skips it.

## Merging

Threads append rows to 64 partitions by the hash of the group. Each partition is summed in a table that fits the cache, and
only its sizes: a shared cutoff then drops all but the top groups, and only their counters are summed and their strings read.
Counts whose threads all number by id first add their arrays, which leaves one row per group instead of one per thread.

A count by period that outgrows 32,768 rows on a thread drops the periods, ranks the groups, and scans again for the top
ones. Deciding that in advance would have doubled the cost of selective queries. Inverted lists do not help the second pass,
since the users of the top 100 campaigns have most of the rows. A funnel cannot do the same, because a user counts in several
periods.

| query | 0.2.0 | lazy maps, partitioned ranking, two passes | ids, prefetch passes, shared arrays | counting by code, selecting by code |
|---|---|---|---|---|
| reach by campaign | 1,301 | 916 | 335 | 245 |
| top creatives | 4,195 | 2,033 | 574 | 400 |
| top campaigns by day | 14,785 | 1,475 | 862 | 429 |
| top placements, an integer | 8,964 | 2,116 | 1,061 | 545 |
| campaign and device | 3,866 | 1,256 | 768 | 478 |
| frequency by campaign | 1,890 | 2,689 | 1,893 | 648 |

The third column also has storage format 3, and the last the pruning of users. Each figure is the least of two to six runs, and the parts of a
column were not timed apart. On 100 million narrow events, a count by a million pages fell from 5,100 to 390.

## Across nodes

A node lists twice the limit of its largest groups, with the range of the sizes that it left out. Lists merge by addition,
and an inner node truncates its list and widens that range. If no unlisted group can reach the last lower bound, a filter of
about 2 bytes per candidate fetches their rows. Otherwise the lists grow 16 times, and in the end all groups are gathered in
shards, which is inevitable for a property whose values are unique. Sending the candidates' keys instead would cost an inner
node 16 times their text. Rounded credit has a tolerance, and values may be negative, so both ends of a size are bounded.

24 nodes on one machine, of which 8 scanned 7.5 million events each. Every answer equalled that of one node.

| query | rounds | largest replies of a node, KB |
|---|---|---|
| last touch by campaign | 1 | 10 |
| held funnel by campaign | 2 | 60 |
| reach by campaign | 2 | 140 |
| time decay by campaign | 2 | 360 |
| top 1,000 creatives; top 100 campaigns by day | 2 | 14 |
| top 100 pairs of campaign and site | 2 | 5 |
| 10,000 campaigns by day, 300,000 rows | 2 | 638 |

## The cost on narrow data

On 100 million narrow events with 5,000 campaigns, the grouped queries were first measured at 7 to 16% more CPU than in
0.2.0. Both executables ran on one core of the loaded machine, under `perf record`, again without hardware counters.
The histogram, unpacking and credit loops take the same time in both, so lazy translation, format 3 and the column cache
are not the cause. Neither is the memory budget, which is charged outside those loops. The differences, in CPU ms:

| difference | cost | outcome |
|---|---|---|
| The pass for small users, in batches of large ones | about 17 of reach's 140 | Removed, as above. |
| Ranking 5,000 groups under a limit of 10,000, because four threads make 20,000 rows | about 1 per query | Removed: the dictionaries bound the number of groups. |
| Partitioning and summing the rows, and other work per query | 2 to 3 per query | Remains. |
| A library call to convert each 128-bit value to a float | 2 of time decay's 240 | Removed for values that fit 64 bits. |
| Other work per conversion, whose value grew from 64 to 128 bits | about 5 of those 240 | Remains. |
| The 8-byte cell's overflow check, for users too small for the histogram | 6 of a filtered reach's 100 | Remains. Alone, the loop takes 0 to 28% longer than with two arrays. |

With the executables alternating, the median of 21 or 41 ratios to 0.2.0 went from 1.075 to 1.065 for reach, and from 1.07
to 1.08 for time decay. The quartiles are 2 to 6 points away, so the last two removals show only in the profile. A reach
filtered by device is at 1.10. Run concurrently, the held funnel by campaign takes 1 to 2% more than in 0.2.0.

Three changes gained nothing measurable and were dropped: emptying the histogram only when its largest counter is half
full, adding to a cell before checking for overflow, and removing the histogram's bounds check (0.34 ns per event either way).
Nor did compiling the engine as one code generation unit: 1.07 for reach, 1.085 for time decay and 1.01 for the held funnel.

## What is left

A breakdown by a unique property interns every string: 54 CPU s for 55 million auction ids, or 413 under a small memory
limit. The workbench therefore suggests values from the last hour when that has enough of them.
