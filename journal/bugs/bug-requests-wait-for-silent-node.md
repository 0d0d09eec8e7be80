# Deletions, slices and removals waited for a silent node

**Found by** an independent model test of availability.

| how it showed | cause | fix | cost |
|---|---|---|---|
| A range deletion waited two minutes for a node that only its entry node could not reach. | The preparation, which is optional, awaited every node. | It gives up 5 s after the majority, or after three times as long as that took. | A far slower replica does that work when it applies the deletion. |
| The load of an audience or table blocked `remove-node` for an hour. | Only a later boot of its node aborted it. | The leader aborts it once that node is removed or replaced, or has been down for the repair delay. | The request fails on a node that was paused for that long. |

A first version aborted only the loads of nodes that were declared down, which a node that dies after its removal never is.

**Open.** A slice waits 5 s for such a node, or 1 s if a call to it has failed in the last 10 s. No fix has been attempted.

**Tests.** In `crates/cluster/tests/data_plane/membership.rs`: `a_range_deletion_does_not_wait_for_a_silent_node`,
`the_table_load_of_a_lost_node_does_not_block_a_removal`, and `a_slice_does_not_wait_for_a_suspected_node`, which is expected to fail.
