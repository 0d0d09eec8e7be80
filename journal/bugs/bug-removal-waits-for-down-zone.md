# A removal waited for a zone that was down

**Found by** an independent model test of stress.

**How it showed.** With one zone of three down, `remove-node` of a healthy node had not returned after 90 s, and no move was in progress.

**Cause and fix.** Three steps waited for the nodes that were down, until the repair delay ended.

| step | it waited for | now |
|---|---|---|
| Releasing the node's replicas | A report from every member of the group. | Two reports suffice if the third member is down and three replicas remain. |
| Moving its vote | Voters that share a partition, which a stand-in never does. | The vote moves once no other move is left. |
| Retiring it | The log floor, since it may have staged rows that a returning replica needs. | It suffices that the live replicas, at least two, have flushed each load. |

The last needed another fix: a replica that missed a load whose staged rows no node has used to wait for good. It now copies a peer's store.

**Wrong guess.** The vote seemed to need no change, because it usually moves before the first partition has. The test shows it
with slow heartbeats.

**Cost.** Until the zone returns or is repaired, the removed node's partitions have two current copies, like all others. A returning
replica may copy a whole store instead of one load.

**Tests.** `leaving_replica_*` in `crates/catalog/src/leader/placement/tests.rs`, `any_node_leaves_before_a_zone_that_is_down_is_repaired`
in `crates/catalog/tests/cluster/placement.rs`, and two in `crates/cluster/tests/data_plane/membership.rs`.
