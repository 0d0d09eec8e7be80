# `remove-node` of a live node does not end while a node is down and only two others run

**Open.** The fix below (a7a00a8) was undone with its tests, because that commit [could lose data](bug-removal-beside-unreachable-node-drops-copies.md).

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the node stays `draining` and keeps its vote until the dead node returns or is removed.

**Cause:** the leaving node has taken the dead node's vote. `choose_voters` (crates/catalog/src/leader/placement/voters.rs)
keeps a draining voter while no third node is up, and the command does not say so.

A partition could also be assigned to the dead node, and then kept its leaving replica for the repair delay.

**Fix:** once the dead node has been down for 20 s, the votes and partitions go to the two live nodes. It gets its share when it returns.
The delay keeps three voters through a mere restart.

**Cost:** until a third node is up there are two voters. The loss of either one's disk then needs `override-quorum`, even if the dead node
returns afterwards. The other voter has every commit.

**Test:** `checks/regressions/availability/removal_waits_with_two_other_live_nodes.py`, and
`node_leaves_while_one_is_down_and_two_others_are_up` in `crates/catalog/tests/cluster/placement.rs`.
