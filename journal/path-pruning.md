# Exact top paths without sending them all

## Problem

Most paths over URLs are unique. Listing them all is a shuffle, and cutting each node's list gives wrong counts.

## Options

1. **Thresholds on local counts.** A path with 100 users over 1,000 nodes has a local count of 0 or 1, so nothing is
   pruned. Not built.
2. **Prefix counts, one round per label.** Up to 17 rounds. Not built.
3. **Hashed counters.** A counter bounds every path in its bucket, so the next round lists only the highest buckets, and
   the result proves whether that was enough. Chosen. Nodes keep their paths between rounds, so only the first round scans.

## One level of counters was not enough

The first version sent 131,072 dense counters, then listed 16 buckets per requested path. If the last of the top paths had
about as few users as an average bucket, it listed every path. The second version changes four things:

- Counters are sparse and compressed, and there are 65,536 at first.
- Candidate buckets that hold many paths are split into 256 finer ones per path, which costs under two bytes per path.
- Buckets with one user are never listed. Unique paths rank by their labels, so each node sends only its first `limit`.
- Large tables of different threads are not merged, since most of their paths are never listed.

They were measured together, on three nodes with 500,000 users and a million pages (medians of three, busy machine):

| paths of | rounds | bytes sent | CPU | wall |
|---|---|---|---|---|
| 4 pages | 2 → 2 | 562 → 82 KB | 0.60 → 0.53 s | 0.25 → 0.23 s |
| 9 pages, nearly all unique | 3 → 6 | 15.4 MB → 463 KB | 2.40 → 0.89 s | 1.62 → 0.47 s |
| 9 campaigns, nearly all unique | 3 → 4 | 14.0 MB → 597 KB | 2.80 → 0.73 s | 1.51 → 0.40 s |

Nodes do not learn that a query has ended, and keeping its tables for ten seconds made each query fault in new memory. Now
the next path query drops the tables of those that have had their usual last round. `paths_before_purchase` on 300 million
events went from 105, 111 and 118 ms to 100, 96 and 104.

## What remains

Proving that no two nodes share a path needs some bits for every path. A round takes at most a million counters, so memory
is bounded, but a billion unique paths would take a thousand rounds, one after the other. Reducers could run them in
parallel; that was not built.

## Flows

The workbench drew its Sankey diagram from the top 5,000 paths, so with 300 pages and three steps a node had about half its
users. Counting every pair of labels in one round would be exact, but its size grows with the square of the labels, and a
million URLs make even single labels exceed a partial aggregate. The top labels of a step are the top paths once each path
is cut down to that step, so the search above finds them, with its bounds, from the same cached scan. One more round counts
the links among at most 102 nodes a step. With few labels that is `depth` + 2 further rounds and no further scan.
