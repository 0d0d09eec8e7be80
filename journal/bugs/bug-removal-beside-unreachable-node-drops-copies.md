# A removal beside unreachable nodes dropped copies

**Found by** an independent model test of a7a00a8, which caused it.

**How it showed.** Two of three nodes were replaced in turn while the leader could not connect to the new ones. Both removals
succeeded, and left one copy and one vote.

**Cause.** The planner and the choice of voters omitted unreachable members, and so planned for fewer than three nodes.

**Fix.** The whole commit was undone, and its other parts were restored later. An unreachable member is now omitted only
[if that lowers no count](bug-many-unreachable-new-nodes-stop-queries.md).

**Tests.** `removal_beside_unreachable_node_drops_copies`, and `removal_beside_unreachable_nodes_keeps_three_copies_and_voters` in
`crates/catalog/tests/cluster/placement.rs`.
