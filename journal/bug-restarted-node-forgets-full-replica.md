# A node that started while a full replica was down accepted batches

**Found by** an independent model test of [the earlier fix](bug-restart-of-full-replica-blocks-deletion.md). No majority could apply those
batches, so a later deletion did not become visible.

**Cause.** Reports of a shortage are kept in memory, and only the full node sent them.

**Fix.** A node that repeats its own report also repeats those of the members that are down. A full partition with a live majority has
such a node.

**Cost.** Every 4 s, one more call from each full node to each member, for each full node that is down.

**Limit.** The restarted node accepts batches until the next report. The report is still lost if the other full nodes restart too.

**Test.** `restarted_node_forgets_full_replica`.
