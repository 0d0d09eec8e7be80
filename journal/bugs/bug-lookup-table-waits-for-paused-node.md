# Lookup tables and exports waited for a paused node

Found by an independent model test of the query path. The first use of a lookup table took 11 s beside one paused node, and about a
minute without a quorum. A backup beside a paused node had once not ended after 40 s.

**Cause.** An export, which also fetches lookup tables, asked one replica at a time and waited until the catalog declared it down, or for
120 s. A replica that copied the staged rows of a load did the same.

**Fix.** Both share the hedged read of duplicate checks (`cluster/src/log/failover.rs`). The next replica is asked as well once a probe
fails, or after eight times the mean latency and at least 2 s. A replica that failed or was overdue is asked last for the following pages.
A backup of 5,000 events beside one paused node of six then took 11.5 s.

**Not changed.** Creating a pin waits up to 5 s for a silent node. The copy of a store and the repair of a segment try one source at a
time; no client waits for them. The preparation of a deletion by time or by condition waits for every node that is up, for at most 120 s.

**Cost.** A slow page may be encoded on up to three replicas.

**Tests.** `an_export_does_not_wait_for_a_paused_replica`, `a_replica_fetches_staged_rows_although_one_peer_is_silent`, and the script
`lookup_table_waits_for_paused_node`.
