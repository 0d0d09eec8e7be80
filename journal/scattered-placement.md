# Scattering partitions

**Problem.** On the [ring](query-balancing.md#placement) a node had four partitions and four peers, and its goal was one of the groups
that it was in. A lost node's data therefore went to one or two nodes, over one or two links, and those kept it: 30 nodes ended with
the fullest at 1.23 times the mean. Three voters were the only replicas of half of their data, so nobody could scan in their stead.

## Designs
`experiments/queueing/placements.py` has the 300 uneven machines of [the takeover model](work-stealing.md#the-model), with the share solver
and the rule that only the replicas of a scan's last part can take it over. Each store that a scan touches costs 1% of a share, which is an
assumption. The ring is in commit `4a5d4055`. *Moved* is what a death adds to the other nodes' shares, and so what a cache that holds only its
share must read. *Risk* is the chance that 3, 5 or 10 simultaneous random failures include all replicas of a partition.

| partitions per node | peers | stores scanned | longest scan | shares moved | risk, % | repair, in link times |
|---|---|---|---|---|---|---|
| ring | 4 | 1.9 | 1.08 | 10.1 | 0.007, 0.07, 0.8 | 1/4 at best |
| 8 nearby, each scanned in thirds | 16 | 7.4 | 1.00 | 22.5 | 0.018, 0.18, 2.2 | 1/8 |
| **8 nearby, mostly scanned whole** | 16 | 4.0 | 1.01 | 10.3 | 0.018, 0.18, 2.2 | 1/8 |
| 8 anywhere | 15 | 3.8 | 1.01 | 8.9 | 0.018, 0.18, 2.2 | 1/8 |
| 16 nearby | 32 | 6.6 | 1.01 | 8.4 | 0.036, 0.36, 4.3 | 1/16 |

Seconds, 700 queries, one seed. *Degraded* has 3 dead machines and 15 at a third of their speed.

| p50 / p99 | 2/s | 8/s | 10/s | degraded, 9/s | zone down, 6/s |
|---|---|---|---|---|---|
| ring | 0.12 / 0.59 | 0.40 / 1.54 | 0.75 / 3.02 | 0.75 / 3.43 | 2.78 / 6.90 |
| 8 nearby, thirds | 0.11 / 0.56 | 0.37 / 1.47 | 0.83 / 3.06 | 0.68 / 2.61 | 0.83 / 2.90 |
| **8 nearby** | 0.12 / 0.61 | 0.34 / 1.40 | 0.62 / 2.50 | 0.53 / 2.35 | 0.73 / 3.32 |
| 8 anywhere | 0.12 / 0.55 | 0.33 / 1.24 | 0.62 / 2.41 | 0.54 / 2.46 | 0.70 / 2.44 |
| 16 nearby | 0.11 / 0.54 | 0.33 / 1.40 | 0.67 / 2.74 | 0.57 / 2.46 | 0.78 / 2.91 |

- Scattering gains little while all machines are up, and most when some are down. Its price is 2.7 times the risk.
- Sixteen partitions double the risk and the stores again, and gain only repair time.
- Peers from anywhere are slightly better in the model, which has no network. A log relay would then read 80 separate ranges for its
  group, and a delegate would call helpers all over the cluster. So a new member is one of the 12 nearest suitable nodes.
- **Wrong guess: a death would move two shares, not ten.** Levelling to within 1% passes the deficit along the whole cluster, whatever
  the graph. Accepting 5% moves 7.5 shares; that was not worth the idle time.
- Splitting a lost node's partitions only at its repair would keep four stores per node. It was not built: four peers remain the only sources.

## The controller
Groups of nodes, bridges and two balancers are replaced by one goal per partition and three greedy rules: complete a goal, move a replica to
a lighter node, and exchange replicas between nodes that share too much. The stored form is unchanged, since a goal is a group. So an old
placement is merely one with large overlaps: 300 nodes split every partition and copy 642 of 2,400 replicas.

- Greedy filling alone left pairs that shared three partitions, because the last choices of each round are forced. The first placement
  now runs the exchanges before it is committed.
- The prior that balances a small dataset by width was 1,000 events in all, so 1,200 real ones split 1,336 partitions into 1,658. It is now per partition.
- Six nodes have eight possible replica sets. Using all of them would make any three failures in three zones fatal, so they keep two.
- Giving voters less data was rejected: with 30 nodes it alone puts the others at 1.09 times the mean, and every change of voters would move data.
  They get a smaller share of the scans instead, which their other peers can now take.

## Shares
The ring's penalty for scanning at an edge made each share one range. Its successor is a pseudo-random cost for each replica of each partition. That
makes the solution unique and sparse without storing anything. The costs start at half a share and shrink to 1% over 60 sweeps; the result
hardly depends on those values. Solving takes 5 ms for 300 nodes.

## On 30 local nodes
`benchmarks/measure_repair.py` with 120 million narrow events, 20 queries/s and phases of 12 s, on 32 quiet cores. Three alternating runs of the
commits before and after the change; their answers were not checked. The cluster is far from its capacity, so this shows costs and no gain in latency.

| | ring | scattered |
|---|---|---|
| CPU per node with queries, s | 2.27, 2.20, 2.20 | 2.19, 2.40, 2.21 |
| CPU per node with the feed alone, s | 0.26, 0.26, 0.26 | 0.30, 0.32, 0.30 |
| CPU of the load, s | 153, 151, 129 | 160, 154, 161 |
| Memory per node, MB | 232, 233, 231 | 240, 242, 242 |
| p99, s | 0.08, 0.09, 0.09 | 0.08, 0.08, 0.08 |
| p99 right after a restart, s | 0.56, 0.67, 0.51 | 0.65, 0.73, 0.81 |
| Fullest node after the loss of a voter, against the mean | 1.23, 1.24, 1.23 | 1.12, 1.11, 1.10 |

So an extra partition costs a node about 2.4 MB and 0.1% of a core under the feed, and no measurable scan time.

Those runs say nothing of repair time. They ended before the log was truncated, so the new replicas replayed it, which `--repair-rate` does not limit.
In single, longer runs on a busy machine, with checked answers, 0.4.0 took 31 s, or 0.54 of the time over one link. A debug build that had
converted a ring of 0.4.0 took 12 s, or 0.27. Its eight copies ran in parallel and the largest took 7 s; the rest was the command, the change of
voters and polling.

With a slower link, which takes 107 s for a node as production's does, a new cluster took 16 s, or 0.15 (one run, debug build, 30 million events,
answers not checked).
