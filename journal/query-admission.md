# Admission, scheduling and sharing of queries

Figures are from three node processes on a few cores of a machine that other work kept overloaded, so capacity moved by up
to a factor of two between runs.

## Where to refuse
The first two designs refused on the scanning node, since only that one sees all demand for its cores.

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

That held only because three nodes are overloaded together. On 99 machines some node refused nearly every query, after all
the others had scanned for it: 3 were answered of 40 a second.

**Third design:** decide once. Options:

- Carry each node's backlog up the tree, and let the coordinator decide. With thousands of coordinators each has stale
  news, and all react at once. Not built.
- Let the coordinator judge by its own scans. It never sees the bottleneck, such as a bot's replicas. Not built.
- **One queue for the cluster, with 16 running queries** (chosen). It needs no model of the load, since a query starts when
  another ends. It costs one round trip. Its state is soft, so a coordinator moves to the next node's queue after 400 ms.

A fixed queue length must either refuse bursts that would have finished in time, or add its whole length to a lasting
overload. So the queue holds 8 s of work, and each refusal shortens it for a few seconds. Analyst mix on 50 million events and
three cores, one run each; the last three are consecutive:

| offered per second | answered per second | refused | p99 |
|---|---|---|---|
| 50 | 19.2 | 607 of 1,000 | |
| 17 | 17.3 | 0 of 480 | 2.4 s |
| 40 | 19.2 | 596 of 1,200 | |
| 12 | 11.7 | 0 of 360 | 2.8 s |

On 100 machines, 40 queries/s then gave a p99 of 3.1 s. Queries had also become cheaper, so that is not this change alone.

## Scheduling on a node
This rule was later [replaced](query-balancing.md) by one order for the cluster.

A scan's priority value is its arrival plus a weight times the service that it has had. The guess was that the weight of 2
protected short queries from a huge one. But it leaves the huge one half of the threads' time, which overloads a node that
was more than half busy. A queueing model with the costs of the ten shapes (mean 0.1 s), p99 in seconds:

| weight | 85% busy: all queries | worst shape | 70% busy, beside queries of 30 s |
|---|---|---|---|
| 0 (order of arrival) | 3.63 | 3.77 | 29.3 |
| 2 | 3.59 | 4.20 | 13.9 |
| 8 | 4.63 | 7.91 | 2.9 |
| 2, then 16 after 1 s | 3.60 | 4.33 | 1.9 |
| 1, then 16 after 2 s | 3.62 | 3.96 | 1.9 |

No weight lowers the p99 of the mix itself. Chosen: 2, then 16 after 2 s. A weight of 1 would make a timeline lookup wait
for those 2 s. On real nodes, the mix at 12 queries/s had a p99 of 0.8 s alone. Beside attributions of 35 CPU seconds, in
alternating runs, it had 4.1 s, 0.6 s and 109 refusals with a weight of 2, and 1.1, 0.6 and 1.5 s with the chosen rule.

## Sharing identical queries
Sharing on the coordinating node alone fails when a dashboard's copies arrive at different nodes. Options:

- Share scans on the leaves. Every copy still pays for its own tree of merges, and path rounds would need equal ids.
- Always forward a query to a node chosen by its text. Every query pays a hop and a JSON round trip, over connections
  that are cold in a large cluster.
- Forward only while this node is running at least 4 scans. This was built first. The copies that arrive before the
  nodes are busy run separately.
- **Let the admission queue name the coordinator of the first copy** (chosen). Only real duplicates are forwarded.

600 queries at once, 30 distinct, spread evenly over the nodes, alternating runs:

| nodes | sharing per node: wall, CPU | forwarding while busy: wall, CPU |
|---|---|---|
| 3 | 3.1, 4.0, 2.7 s; 9.5, 9.4, 9.2 s | 2.7, 1.4, 1.1 s; 5.8, 4.3, 3.7 s |
| 24 | 5.0, 7.1, 4.7 s; 80, 83, 89 s | 1.7, 2.3, 1.6 s; 19, 20, 13 s |

With the queue, the 600 took 3.4 s on the scan threads, and the 30 distinct ones alone 3.7 s.

Finished results are not cached: under a live feed the snapshot changes every second. A copy can reach the first
coordinator just after that has finished, so an answer is kept for copies that began before it ended. The first version
lacked that condition, and served a query from its predecessor's answer.
