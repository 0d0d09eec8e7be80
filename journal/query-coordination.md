# Query coordination: tree, failover, overload and sharing

All figures come from real node processes on one 32-core machine that other builds and benchmarks shared (load average
35 to 110), so wall times are noisy and CPU times are inflated by contention. Nodes had one scan thread. The data is
100 million generated events, and the queries are the ten standard shapes.

## Shape of the tree
**Problem.** A flat merge makes the coordinator's work grow with the node count: partial results of 5,000 groups are 70
to 157 KB each.

**Choice.** Requests carry a set of ranges, and the planner groups partitions by their replica set. Up to 16 nodes are
asked directly; beyond that the groups are cut into subtrees of equal width at every level (24 nodes: 4 subtrees of 6).
Each replica scans a third of each *contiguous run* of partitions, not a third of each partition, so a node evaluates
a third of the dictionaries and reads fewer partial blocks. When a replica is down only its own third is divided, so
the others keep what they have cached. Contiguous ranges per subtree and per-partition thirds were rejected on paper,
not measured.

Fixed cost of a query on 1,000 events (process CPU including HTTP and the audit line, 2 runs of 1,000 queries):

| nodes | CPU, all nodes | CPU, coordinator | p50 | p99 |
|---|---|---|---|---|
| 1 | 0.8 to 1.0 ms | 0.8 to 1.0 ms | 0.7 to 0.9 ms | 6.5 ms |
| 3 | 2.5 ms | 1.6 ms | 1.5 to 1.7 ms | 8 to 10 ms |
| 24 | 15 ms | 2.2 to 2.4 ms | 5.9 ms | 17 to 18 ms |

With 5,000 groups on 24 nodes, CPU outside the scans is 130 to 200 ms per query, spread over the nodes; the
coordinator spends 29 to 45 ms in all.

[Large clusters](fleet.md) has the later changes: cached plans, the choice of delegates, and heavy users.

## Telling a slow node from a dead one
A scan takes from a millisecond to many seconds, so no timeout on the call works. Instead a peer with an outstanding
call is probed every 150 ms, once for all queries, and after 400 ms of silence its ranges also go to the other replicas.
The original call stays outstanding, so a false suspicion costs CPU but never fails a query. A responsive straggler is
hedged at three times the median of its siblings, from a budget of 5% of calls. The HTTP client uses the same idea.

Slowest query at 10 queries/s, with the fault injected during a 9 s run:

| | no fault | node paused (3 runs) | node killed |
|---|---|---|---|
| 24 nodes | 0.23 s | 0.66, 0.79, 0.28 s | 0.24 s |
| 3 nodes | 0.49 s | 0.75, 1.12, 0.75 s | 0.75 s |

The first version tried a hedge once. A call that hung on a responsive node while the budget was empty would then have
waited for the query's timeout, so hedges are now retried with backoff.

## Overload
Admission is on the scanning node, since any node coordinates and only the scanning one sees all demand for its cores.

**First design:** refuse when the oldest queued scan has waited 2 s, and treat a refusal like any other failure of a
replica. Throughput held, but two guesses were wrong. The head of the queue is a lagging signal: at five times the
capacity, 2 s of arrivals are 10 s of work (p99 19.5 s at 120 queries/s). And refused ranges queued on the other
replicas, so half of the answered queries ran on a single node, which defeats the stable thirds.

**Second design:** also refuse when the queue length times the recent time per admission exceeds 6 s, and offer a
refused range only to replicas that have a free slot. The two changes were measured together. Three nodes, 60 queries/s
offered for 20 s (two to three times the capacity, which moved with the machine's load), alternating runs:

| | answered per second | p99 of answered | answered by all three nodes |
|---|---|---|---|
| first | 20.0, 20.8, 28.1 | 15.8, 9.9, 11.6 s | 53, 56, 50% |
| second | 17.1, 29.7, 31.8 | 6.3, 4.7, 4.7 s | 96, 100, 99% |

## Sharing identical queries
Sharing on the coordinating node alone fails when a dashboard's copies arrive at different nodes. Options:

- Share scans on the leaves. Every copy still pays for its own tree of merges, and path rounds would need equal ids.
- Always forward a query to a node chosen by its text. Every query pays a hop and a JSON round trip, over connections
  that are cold in a large cluster.
- **Forward only while this node is running at least 4 scans** (chosen). The forwarded request carries the pinned
  snapshot, so the receiving node's own progress cannot make an answer go backwards.

600 queries at once, 30 distinct, spread evenly over the nodes, alternating runs:

| nodes | sharing per node: wall, CPU | with forwarding: wall, CPU |
|---|---|---|
| 3 | 3.1, 4.0, 2.7 s; 9.5, 9.4, 9.2 s | 2.7, 1.4, 1.1 s; 5.8, 4.3, 3.7 s |
| 24 | 5.0, 7.1, 4.7 s; 80, 83, 89 s | 1.7, 2.3, 1.6 s; 19, 20, 13 s |

Finished results are not cached: under a live feed the snapshot changes every second.

## A stale schema is not a client error
The simulation found that a node cut off from the catalog answered 404 for a dataset that another node had just created.
An error that a stale state could explain is now confirmed by a linearizable read, and is `no_quorum` if that fails.
