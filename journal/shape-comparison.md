# Comparing with ClickHouse on other shapes

## Problem

No query may be slower than ClickHouse on any shape of data or with any option. Only ten queries on one dataset had been
compared. `benchmarks/compare_shapes.py` runs 26 queries on nine shapes; [`shape-measurements.md`](shape-measurements.md) has the method.

## What it found

CPU ms through a node, on 30 million events, at a load average above 100. The URL shape then had 848,000 distinct pages.
The first run lost five times, and none of
the five involved the scan loops that the ten standard queries exercise.

| shape, query | userseq | ClickHouse | cause |
|---|--:|--:|---|
| a million URLs, count by page | 1,237 | 736 | The scan was under a tenth. The rest built the table of a million groups. |
| a million URLs, count by three properties | 6,136 | 4,553 | That, and hashed numbering. |
| bots, count by three properties | 2,358 | 1,886 | Hashed numbering. |
| seconds, 32 impressions by campaign | 22,360 | 10,723 | A matching per step and tie; see `funnel-algorithms.md`. |
| bots, last touch of the same device | 1,640 | 1,604 | Searches among listed rows; see `analysis-options.md`. |

## Hashed numbering

Each event read its fields one by one, hashed a 32-byte key, and missed the cache in the table and again in the list of
keys. Keys are now packed into 64 bits a column at a time, and stored in a table whose one slot can be prefetched. A count
by campaign, page and device went from 2,430 to 469 ms, and one by a decimal from 774 to 239 ms (engine only).

## A million groups

| change | engine only, ms |
|---|---|
| An array instead of a hash map for the threads' sums; counters copied once; no counter for an absent `sum` | 937 to 454 |
| Select the top groups instead of sorting all; prefetch while copying sorted rows | 392 to 301 |

A quarter of the time had been first-touch page faults of buffers that grew by doubling.

Rejected: dropping all but the top groups before their keys are encoded, when one node scans every user. It would make
this comparison look much better and do nothing for a cluster, where a node cannot know the top groups. ClickHouse has
that advantage here, and never touches a string, so this query ends in a tie with a million distinct pages.

## Not compared

`shapley`, `markov`, `position_based`, `priority`, `reset_on_conversion`, `breakdown_step`, `attempts` `first`, rolling
retention, and the `end` and `idle_gap` of paths have no SQL here. `markov`, at about 28 ns per event, is the likeliest to
be close.
