# A cluster moves partitions to new nodes that it cannot connect to, if more than 16 of them join

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the new nodes receive partitions, whose reachable replicas are deleted. Every query through the old nodes then fails
with `partition_unavailable`.

**Cause:** above MAX_OWN_SUSPECT_COUNT targets, `find_failed_nodes` (crates/catalog/src/leader/failure_detector.rs) delegates
the probes to the leader's children, and omits the share of a child that does not answer. The new nodes are such children.
`probe_targets` (targets.rs) takes every target that is not listed as failed for reachable.

Such a node never got a vote, since it cannot catch up as a learner. But it was chosen for one, and for a replica group. Two of them
kept a dead voter from being replaced by a healthy spare node.

**Fix:** the leader probes every target itself. A child's verdict is useless even if it arrives, since the child may be behind the same
firewall. A node that fails and is a replica of nothing joins no group and is not chosen as a voter, until it passes.

That exclusion applies only while three other nodes accept data, so every plan still has groups of three. While a live node is draining,
it spares a node whose zone or machine the replicas need, and the removal waits for that node.

At first it spared every node during a removal. In three runs of `repair_waits_for_unreachable_nodes_during_removal`, 3, 5 and 1 of 16
partitions of a dead node were then still under-replicated after 90 s. The script now passes 9 of 9 runs, in 15 s each.

**Failed attempt:** a7a00a8 excluded such nodes unconditionally, and [removals dropped copies](bug-removal-beside-unreachable-node-drops-copies.md).

A node that awaits its first probe still joins a group. Otherwise the replacement of a disk would arrange the groups twice.

**Cost:** while partitions move, the leader sends each target a probe every 4 s.

**Limit:** the first placement of a new cluster is not probed. During a removal, a repair waits for an unreachable node if no reachable one
can give its partition a third zone or machine.

**Test:** `checks/regressions/availability/many_unreachable_new_nodes_stop_queries.py`, and
`many_unreachable_nodes_get_no_partition_and_no_vote`, `dead_node_is_replaced_beside_unreachable_nodes` and
`dead_node_is_replaced_during_a_removal_beside_unreachable_nodes` in `crates/catalog/tests/cluster/placement.rs`.

**Regression.** An independent model test of the fix showed that one unreachable node of 15 reduced the voters from five to three,
because the size of the cluster was counted after the exclusions. It is now counted before. Test: `unreachable_replacement_drops_voters`.
