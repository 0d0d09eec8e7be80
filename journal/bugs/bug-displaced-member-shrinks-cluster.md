# A cluster of three became one of two when a node took the address of another that was down

**Found by** an independent model test of membership.

**How it showed.** The status listed two nodes, both up, and no under-replicated partition. The voters shrank to two, so one emptied disk
then stopped all writes although three nodes ran.

**Cause.** The displaced member is `Replaced`, and only purges and `abandon-data` read `displaced_members`. Every count of the cluster's size
omitted it. The leader also took its Raft log for missing, since the node at its address said so.

**Fix.** `iter_active_members` includes displaced members, as down ones. It decides the voters, the expected copies and zones, and the
status. The same mistake was in `get_min_copy_count`: a node that had displaced both others could acknowledge a single copy. The status table
shows such a member by its id, because `remove-node` would resolve its former URL to the live node.

**Cost.** A displaced member whose disk is gone stays `down` until the operator removes it.

**Tests.** `displaced_member_shrinks_cluster`, `a_member_whose_address_another_has_taken_counts_as_down_until_it_is_removed` in
`crates/cluster/tests/data_plane/membership.rs`, and `a_commit_needs_two_copies_while_the_other_members_are_displaced` in
`crates/catalog/src/state/members.rs`.
