# Balancing scans over machines of unequal speed

**Problem.** On 300 one-core machines with 125 million events each, 0.2.0 held 2 queries/s although scans alone allowed 12.
The median machine idled 62% at 3/s. Each replica scanned a fixed third, groups were disjoint, and background work ran at
the priority of scans, so every query waited for whichever machine was worst at that moment.

**Roofline.** A query costs a machine of mean speed 83 ms, so perfect balance gives 12/s. With speeds spread over a factor
of two, equal shares give 8/s, and one machine at a third of its speed 3 to 4/s.

## The model
[A later entry](work-stealing.md) replaces the takeovers and the lateness penalty of this one, and its model; the first is in commit
`09866e7`. It has 300 machines with speeds uniform in 2/3 to 4/3, each of which drops to 30% for a second at a
time, 3% of the time. Speeds are known within 5%. *Degraded* adds 3 dead machines and 15 at a third. It has no merges,
network or cache, so it ranks designs and predicts nothing. Seconds, 1,000 queries, one seed; a dash is a query over 10 s.

| p50 / p99 | 2/s | 6/s | 8/s | 10/s | degraded: 4/s | 6/s | 8/s |
|---|---|---|---|---|---|---|---|
| disjoint, thirds, service weight 2 | 0.37 / 1.54 | 0.97 / 2.46 | 2.84 / 5.55 | - | - | - | - |
| disjoint, thirds | 0.39 / 1.22 | 0.96 / 2.08 | 2.74 / 5.27 | - | - | - | - |
| disjoint, by speed | 0.35 / 1.20 | 0.79 / 2.10 | 1.21 / 2.87 | - | 0.62 / 1.68 | 0.99 / 3.43 | - |
| disjoint, by speed, stealing | 0.19 / 0.71 | 0.40 / 1.31 | 0.70 / 2.20 | - | 0.38 / 1.56 | 0.76 / 2.63 | - |
| chained, by speed | 0.32 / 1.11 | 0.71 / 1.73 | 0.97 / 2.11 | 1.70 / 3.13 | 0.54 / 1.40 | 0.75 / 1.81 | 1.06 / 2.18 |
| chained, by speed, stealing | 0.18 / 0.64 | 0.31 / 0.95 | 0.43 / 1.23 | 0.78 / 1.88 | 0.29 / 1.03 | 0.40 / 1.16 | 0.60 / 1.90 |
| the same with a service weight of 2 | 0.19 / 0.81 | 0.38 / 1.24 | 0.55 / 1.46 | 0.86 / 2.09 | 0.34 / 1.23 | 0.47 / 1.43 | 0.71 / 1.99 |
| the same with a service weight of 6 | 0.19 / 0.85 | 0.44 / 1.73 | 0.66 / 2.51 | 0.99 / 3.07 | 0.35 / 1.56 | 0.52 / 2.13 | 0.81 / 2.93 |

- Shares by speed alone make 8/s comfortable, but on disjoint groups the worst group caps the rate below 10/s, and below 8/s
  when degraded. Only the chain removes that cap.
- Stealing halves the median, since at any moment some of 300 machines are stalled.
- **Wrong guess: letting cheap scans pass costs nothing.** A query ends on its slowest node, and interleaving makes that
  node finish everything late. Order of arrival beat a service weight of 2 in the median too. So ordinary scans now run in
  order, and only look-ups (under 2 ms) and long scans (over 0.4 s) are reordered.
- **Wrong guess: steal from both ends.** A first version let each neighbour take half of a remainder over 80 ms, and had
  0.49 / 1.28 at 6/s. One neighbour that takes 60% of a remainder over 30 ms did better, needs no change to the order of a scan,
  and keeps extra data cached on one side only.

## On one machine
Twelve nodes, two on each of six cores, with 90 million events, at 25 queries/s. Other work kept the machine at a load average
of 70 to 120, and the two versions also differ in their engine and format. Three alternating runs of 400 queries, in ms:

| | 0.2.0: p50 | p99 | now: p50 | p99 |
|---|---|---|---|---|
| No fault | 55, 57, 40 | 306, 385, 175 | 67, 70, 63 | 293, 380, 205 |
| Four busy loops on the core of two nodes | 162, 138, 195 | 1,783, 852, 1,024 | 203, 105, 110 | 746, 601, 692 |
| One node killed | 47, 89, 57 | 177, 412, 309 | 83, 67, 63 | 301, 330, 214 |

Only the slow core shows a gain. A scan here takes 7 ms of CPU, near the limit below which speeds are not sampled. Scans took
a fifth more CPU than in 0.2.0; how much of that comes from shares that span several stores was not separated.

## The first run on 300 machines
With 37.5 billion events, p50 / p99 were 0.44 / 1.86 s at 2 queries/s and 1.66 / 4.26 s at 6/s. At 8/s, 39 of 400 queries were
refused. CPU use was even (43 to 57% at 6/s), so the shares worked. But a few nodes, different in each run, had a backlog of
seconds while no busier than the rest; one was the last for 56% of a run's queries. The model has nothing like it. These causes
were found by reading, and changed together:

| suspect | change |
|---|---|
| A fast node's tail went to a successor up to four times slower. | A takeover is at most half of the successor's own share. |
| A later round takes milliseconds, so it was hedged after 50 ms, and its hedge is a whole scan. A late leaf also had both subtrees above it scanned again. | Divided scans wait 0.6 s longer, and their delegations 3.6 s. |
| Reads from disk made a node look slow, which moved its share to cold neighbours. | Speeds exclude them, and margins are cached in the background. |
| A mean of clamped logarithms hides rare long stalls. | Lateness lowers a node's speed directly. |
| Sixteen running queries of 2.4 s each allow only 6.7/s. | Up to 32 run in a large cluster. |

Before these changes, cutting off a zone for 55 s under the full live feed failed 91 of 330 queries, with latencies up to 56 s.
Two nodes were last for nine tenths of the slowest queries, and one node read 68 MB/s from disk.

## Placement
| option | outcome |
|---|---|
| Disjoint groups | Above. |
| Random copysets with a scatter width of 4 | Not built. A node's data and share would be several ranges, each with its own dictionaries and deltas. |
| A ring with one group per node, balanced directly | Not built. It triples the stores at four partitions a group, and voters, writers and repair all rely on disjoint groups. |
| **Disjoint groups as before, and two derived bridges between neighbours** | Chosen. Grouping and balancing are unchanged, no stored field is new, and the conversion is the ordinary planner. |

Partitions were first dealt to the bridges by position alone. A split then moved data, which a simulation seed showed as
moves that did not end in time. A partition now stays on its bridge while it is near it.

The cost is three times the replica sets, and so three times the chance that random failures share a partition.

## Shares
Levelling each range among its replicas in turn converges on any placement, also in the middle of moves. Without a
preference its solution is not unique, and every node gets a piece of each of its ranges. A penalty of 1% for scanning at
the edge of a node's data makes each share one range and keeps a failure local: it moves the shares of some twenty nodes.

Speeds could have gone through the catalog, which would need no per-query list. But a node cannot measure its own speed
without knowing what the queries cost, and comparing nodes within one query gives that for free. So the admitting node keeps
the speeds, and a query carries the shares: about 40 bytes per node at the coordinator, the one part of a query that grows
with the cluster. The same list, returned with the replies, sends later rounds to exactly the nodes that kept the first
round's output. Before, a hedge in the first round meant a second scan in the next.

The first tree counted only scanning nodes. With many heavy users a leaf's parent then received 118 messages for a query,
since it probes three replicas for each; it now delegates sooner in that case, and receives 27.

Scans never paused in the simulation, so it had no takeover at all. With pauses between units, its 300 seeds have 3,586.

**A takeover does not rescue a stalled node.** The straggler keeps its current unit, so only a hedge can replace it, and busy
neighbours refused every hedge: with one starved core, 88% of a burst of queries waited for that node. A node now refuses a
hedge only if two *older* scans would precede it.

## Background work
| option | outcome |
|---|---|
| A token bucket for CPU and I/O | Not built. It wastes idle time, and needs a setting. |
| **Thread priorities** | Chosen. Work takes all idle time, and a fixed share otherwise. |
| Expiry as a predicate that scans evaluate | Not built. Probes, merges and counts all need the bitmap. |
| **Expiry prepared before its commit** | Chosen. For a time to live, the leader picks the cutoff that replicas can predict. The first expiry of a new setting is not prepared. |

## Admission after a pause
Refusing by the length of the queue let 300 stale queries of a woken zone get healthy nodes refused. Evicting from the
coordinator with the most tickets does not help when a hundred coordinators have three each. So zones, then coordinators,
take turns, a query is refused by its position under that order, and refusals shorten the queue only for their own zone.
