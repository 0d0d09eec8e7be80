# The placement controller

**Problem.** Repair, growth, removal, splits and rebalancing all change the placement, often at once, and must converge to few
distinct replica sets. The alternatives below were compared on paper; only the chosen design was built.

| option | outcome |
|---|---|
| Consistent or rendezvous hashing per partition | Nearly every triple of nodes becomes a replica set, so any three failures lose some partition. It cannot weigh by events. |
| Greedy moves of single replicas, with a preference for existing sets | The sets are implicit, and a half-finished move looks like a new one. |
| **Three layers: nodes to groups, partitions to groups, replicas toward their group** | Chosen. Only the last layer copies data, so throttling, urgency and the safety rules are in one place. |

The controller is a function of the state and the reports. A new leader continues without a handover.

## Balancing
When zones differ in size, some nodes are in two groups. Minimising the *maximum* node load then leaves a node empty: with
zones of 3, 2 and 2 nodes, giving the third group anything raises the maximum. Minimising the sum of squared loads uses every
node, and reduces to comparing the groups' summed node loads, in which shared nodes cancel.

Growing from 1 to 3 to 30 nodes, with 23% of the events added in one sixteenth of the hash space, ends with 38 partitions and
node loads of 0.72 to 1.07 times the mean. More `partitions_per_group` would narrow that.

A split halves the hash range, which does not divide one heavy user. Without a limit, such a partition would split about 60
times; no partition becomes more than 8 times narrower than the average.

## The log floor
Two durable copies would allow the floor to advance while a replica is down. The replica would then be below the floor after a
minute and have to copy all of its partitions. So a replica that is down holds the floor until the repair delay ends, at the
cost of five minutes of log on disk.

Records that delete data are conditional on the boot ids behind the reports. Listing 3,000 ids in each record was replaced by
one counter that grows with every change of any member.

## Voters during moves
[Another entry](work-stealing.md#roles) has their positions on the ring.

The voters were chosen from the groups, which are goals. The promise concerns replicas, which follow later.

| option | outcome |
|---|---|
| Move the voters after each promotion | A window of two Raft changes remains, each time. |
| Hold back the promotion in the voters' last partition | It deadlocks if that is the group's only partition. |
| **Promote, but release no voter from that partition (the *anchor*) until the voters have moved** | Chosen. The anchor has four or more replicas meanwhile, and the voters move only to a set that has anchors too. |

A change to a disjoint group passed through four voters, the new three and the leader, which two losses stop. It now keeps a
second old voter. Segments had the same flaw and now go to the replicas of a partition.

One case cannot be closed. While a node is down, a stand-in from another group votes, and it cannot be exchanged in the
instant that the node returns. So `under_replicated_partitions` stays above 0 until the voters are anchored again.
