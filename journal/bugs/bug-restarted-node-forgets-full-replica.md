# A node that started while a full replica was down accepted batches

**Found by** an independent model test of [the earlier fix](bug-restart-of-full-replica-blocks-deletion.md). No majority could apply those
batches, so a later deletion did not become visible.

**Cause.** Reports of a shortage are kept in memory, and only the full node sent them.

**Fix.** A node that repeats its own report also repeats those of the members that are down. A full partition with a live majority has
such a node.

**Cost.** Every 4 s, one more call from each full node to each member, for each full node that is down.

**Second fix.** The report was still lost if the other full nodes restarted too. Every node now writes the reports to `full-nodes`
within a second of a change, and starts with them. They expire like any other, and a node that starts with room withdraws its own.
A node without that file, such as a new one, accepts batches until the next report.

**Its cost.** If space was freed while a node was down, that node can refuse batches for 15 s after its start. If the replica that gained
space is down by then, it counts as full until it returns or is replaced.

**Tests.** `restarted_node_forgets_full_replica`, `restarted_cluster_forgets_full_replica` and
`a_full_replica_that_is_down_counts_as_full_after_all_other_nodes_have_restarted`. The scripts require that no batch is accepted: in a
run of the second without the fix, all 250 were, and the deletion became visible nevertheless.
