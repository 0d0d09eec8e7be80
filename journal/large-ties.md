# Live rows beside many ties

## Problem

Logs with dates in place of times give a bot millions of ties. They are stored in the order of queries, so 0.5.0 reread them all for every epoch with
one more, and all datasets waited. It also kept about 500 bytes for each new tie, outside any budget.

## Options

| Option | Why not |
|---|---|
| Sort ties by identity | It changes the answers of stored data, and a key can be declared later. |
| Skip sections that lack the new source | It helps only rows without ids, and a feed's dictionary of sources grows with its batches. |
| A Bloom filter for each span | Every duplicate, and 0.3% of new rows, would still read the span. |
| An index in the run's file | It needs a new format, and does not help stored runs. |
| **A cached index of (hash, row), built on first use** | Chosen. It takes 8 bytes per row, and serves keys, generated ids and values. |

An `event_id` needs no index: both sides are sorted, and their ranges often do not interleave. The index of values is ordered by kind and hash, so its first
entries are the 256 candidates that the rules compare, and adjacent identical rows share an entry.

Repeats are found in two phases. The first lists spans and their kinds, and the second reads one group at a time, at 64 bytes for each new row whatever its
properties. The first guess was that only one large group needs a bound. Many small ones were worse: see the last row of the second table.

## Measurements

Single runs of debug builds on a saturated machine. One node's CPU time in ms, for a batch of ten ties and a query that waits for it:

| Stored ties | 0.5.0: 100,000 | 2 million | Now: 100,000 | 2 million | First batch, 2 million |
|---|---:|---:|---:|---:|---:|
| With a key | 64 | 950 | 16 | 19 | 600 |
| With an `event_id` | 25 | 159 | 17 | 17 | 50 |
| Without ids, `append` | 40 | 420 | 19 | 18 | 240 |
| Without ids, compared by values | 122 | 2,148 | 20 | 21 | 1,070 |

Peak resident memory in MiB with `--memory-limit 400MB`, for one batch of 800,000 rows of one user with nine integers:

| The rows | 0.5.0 | Now |
|---|---:|---:|
| Are ties with `_occurrence` | 700 | 333 |
| Are ties that repeat a file | 638 | 293 |
| Have distinct timestamps, and repeat a file | 2,512 | 379 |

## What stays linear

- The first live row after a merge or an eviction builds the index again. If the cache cannot hold it, every epoch does.
- A batch with over a quarter as many ties as a stored span is joined with all of that.
- A row is searched in each block of its ties, which is one for each million.
- If identical stored rows came from many batches, a row of standard input with those values reads one of each batch.
- The memory for new ties is bounded by the size of a step, but is not charged to a budget.
