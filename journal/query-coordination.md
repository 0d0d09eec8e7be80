# Query coordination: tree, routing and failover

Unless they name separate machines, figures come from real node processes on one 32-core machine that other builds and
benchmarks shared (load average 35 to 220), so wall times are noisy and CPU times are inflated by contention. Nodes had
one scan thread. The data is 100 million generated events unless stated, and the queries are the ten standard shapes.
[Admission](query-admission.md) and [partial aggregates](partial-aggregates.md) have their own entries, and so
do the [shares](query-balancing.md) that replaced fixed thirds.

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

## One replica for a small group
**Problem.** On a node that scans a million events, the call, the plan and the partial aggregate cost more than the scan.

**Choice.** In a cluster that needs a tree, one replica scans a whole group of fewer than 8 million events. All such
replicas of a query are in one zone, so it touches a third of the machines and its hedges go to the others. The size comes
from an earlier answer and travels with requests. Reading it from local replicas was rejected: a new node holds nothing,
and would make a large dataset look small. Analyst mix on 24 nodes with 24 million events, alternating runs:

| | CPU per query, all nodes | p99 |
|---|---|---|
| a third on each replica | 134, 119, 121 ms | 0.85, 0.36, 0.36 s |
| one replica | 88, 81, 83 ms | 0.23, 0.16, 0.18 s |

The threshold was not tuned. Alternating zones between neighbouring groups would give each machine one scan instead of
three, but would expose a query to every machine. It was not measured.

**Delegates.** Each caller used to have its own delegate among all nodes of a subtree, so most edges were cold. Now four
groups per subtree serve, which makes twelve stable trees. A coordinator keeps to one while it runs one query at a time.
This was not measured alone. A failed delegate is replaced by its replica in the next zone.

**Heavy users.** Replicas used to take turns at random, which is three separate queues. Now the caller probes all three and
takes the first idle one. On 100 one-core machines with ten bots of 10 million events, p99 was 0.53 s at 10 queries/s, with
faster kernels as well. The debug log showed that a bot's scan ended 10 of the 14 slowest queries. The other four waited
about 300 ms on one machine for 30 ms of work. Three siblings share a machine there, so their median does not expose it.

Scan threads at nice 10 gave p99 0.48 s against 0.62 s, in one run each. That is within the noise, and compaction would then
outrank scans, so it was not adopted.

## Telling a slow node from a dead one
A scan takes from a millisecond to many seconds, so no timeout on the call works. Instead a peer with an outstanding
call is probed every 150 ms, once for all queries, and after 300 ms of silence (400 ms in the first table) its ranges also go to the other replicas.
The original call stays outstanding, so a false suspicion costs CPU but never fails a query. A responsive straggler is
hedged at three times the median of its siblings, from a budget of 5% of calls. The HTTP client uses the same idea.

Slowest query at 10 queries/s, with the fault injected during a 9 s run:

| | no fault | node paused (3 runs) | node killed |
|---|---|---|---|
| 24 nodes | 0.23 s | 0.66, 0.79, 0.28 s | 0.24 s |
| 3 nodes | 0.49 s | 0.75, 1.12, 0.75 s | 0.75 s |

The first version tried a hedge once. A call that hung on a responsive node while the budget was empty would then have
waited for the query's timeout, so hedges are now retried with backoff.

The client did not hedge at first, so a paused *coordinator* cost 3.5 s. With its hedge, on 24 nodes with 24 million
events at 20 queries/s, one run each and no failed query:

| fault | queries | slowest |
|---|---|---|
| every node in turn paused for 1.5 s | 1,100 | 1.08 s |
| a zone paused for 8 s | 300 | 0.94 s |
| three nodes killed | 240 | 0.20 s |

**A budget per caller does not bound hedges per replica.** On 100 machines with a zone cut off, a defect in a kernel made
one bot take seconds. Three levels of the tree each hedged it, onto the two replicas that were already behind, and queries
took 7 s. A node now refuses hedges once it runs two scans, not eight.

**Waits that added up.** The simulation's clusters are too small to delegate, so it was run once with a fan-out of 3. Its 150
random seeds passed, but a query over a lost partition took more than 20 s to fail: each silent delegate was given its 3 s only
after its replacement had failed. These waits now overlap.

## A stale schema is not a client error
The simulation found that a node cut off from the catalog answered 404 for a dataset that another node had just created.
An error that a stale state could explain is now confirmed by a linearizable read, and is `no_quorum` if that fails.
