# After a repair, one node kept twice its share

**Found by** an independent model test of stress, after failed queries on [300 machines](production-test.md#the-second-300-machines).

**How it showed.** Of 30 nodes, one was lost and removed. Another then had 1.93 times the mean, for good. A new cluster with zones of
12, 10 and 9 nodes had 2.15 times the mean on one node.

**Cause.** The node that fills a gap is in two groups. Balancing compared the sums of groups, where its excess counts a third, and
it ignored the bridges, on which a node stores partitions of its neighbour.

**Fix.** `node_loads` computes each node's load with the bridges. A node above 1.3 times the mean gives partitions to any group
or bridge whose nodes stay below its load, with the fewest copies first. If none fits, one of its partitions is split. No other move
fills a node beyond 1.2, so none undoes a relief. From 15 nodes on, events count 1.15 times in the voters' groups, which
therefore get no fifth partition.

**Not chosen.** Comparing only the maxima of groups empties a node in zones of 3, 2 and 2.

**Failed attempt.** The first version moved partitions between base groups only, and left the bridge to the hash order. Some clusters
then had no move that avoided the overloaded node: 7 nodes stayed at 1.56, and zones of 3, 2 and 3 at 1.78.

**Measured.** On 45 local nodes, five losses in turn, one of a voter, left at most 1.22, 1.19, 1.28, 1.25 and 1.22 times the mean, and
at most 1.05 on a voter. The planner settled in 400 random clusters of 6 to 1,000 nodes, each with five rounds of losses or growth and
with even or skewed data. Where the smallest of three zones had a quarter of the nodes, none exceeded 1.48, except one whose single
users outweighed a node's share.

**What remains.** Each of three zones stores one copy of everything. With less than two ninths of the nodes in one, the bound cannot hold,
and between that and a quarter the planner may miss it. The partners of a node in two groups get less than the mean, 0.46 in the run above.

**Cost.** A repair also copies the partitions that it passes on, and may split a few: 60 partitions became 64 above. A plan for
1,000 nodes took 10 ms in an unoptimised build, and up to 73 ms with uneven zones and users above a node's share.

**Tests.** `no_node_keeps_over_one_and_a_half_times_the_mean_*` in `crates/catalog/src/leader/placement/tests.rs`.
