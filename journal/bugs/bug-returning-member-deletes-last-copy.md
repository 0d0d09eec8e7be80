# A returning member deleted the last copy of its former partitions

**Found by** an independent model test of the core.

**How it showed.** A node was down until its partitions were rebuilt elsewhere. Their three replicas were then destroyed, and the node
returned with stores that had every commit. It deleted them within seconds, and `abandon-data` left 4,939 of 10,000 events.

**Cause.** `is_superseded` was vacuously true for a range of which the node had no replica.
[The earlier fix](bug-refused-abandonment-deletes-last-copy.md) guarded only removed nodes.

**Fix.** Every node keeps such a store until, for each partition within its range, a replica confirms that it has applied the published
snapshot and is durable at the log floor. Meanwhile the store stays open and frozen, and a purge counts it as pending. A replica without a
source copies it once all of its fellow replicas are up, which `abandon-data` brings about. The command waits up to two minutes for that,
and records only the commits that the store lacks. If the store lacks a deletion, the command refuses before it removes a node.

**Not chosen.** Offering every unused directory, as after an override. Those include damaged stores, from which a replica would
resume again and again.

**Cost.** A node asks the replicas before it deletes a moved store, once a second until one confirms. A replica without a source calls
every node after each fourth failed attempt.

**Limit.** The returning node alone does not end the outage, since no partition moves without a live replica. That takes `abandon-data`.

**Tests.** `returning_member_deletes_last_copy`, and the four `*a_former_replica*` in `crates/cluster/tests/data_plane/abandonment.rs`.
