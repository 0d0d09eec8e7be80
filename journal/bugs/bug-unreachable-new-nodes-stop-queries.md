# Partitions moved to nodes that nobody could connect to

**Found by** an independent model test of the cluster.

**How it showed.** Three nodes joined behind a firewall that let only their own connections pass. They received half of the
partitions, the reachable replicas were deleted, and every query failed with `partition_unavailable`.

**Cause.** Joining, copying and reporting use only connections that the new node opens. The failure detector probes only nodes
whose heartbeats are missing.

**Fix.** The leader probes each node that is to receive a partition, through its children if there are many. A move starts, and
its target becomes a replica, only if the last probe succeeded. The leader logs a warning about any other node.

**Not chosen.** The target could have asked a replica to call it back before copying. But a target without a store holds the log
floor, so the disks of the others would fill.

**What remains.** The probe shows only that one member can connect. An unreachable node stays `up` and in its group, so the
partitions of that group are not repaired onto another node until it is reachable or removed.

**Cost.** A probe of each target every four seconds while partitions move.

**Tests.** `partitions_move_only_to_nodes_that_accept_connections` in `checks/simulation/tests/simulation/membership.rs`, and
`target_that_becomes_unreachable_is_not_promoted` in `crates/catalog/src/leader/placement/tests.rs`.
