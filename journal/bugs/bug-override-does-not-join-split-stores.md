# After an override, stores that the lost history had split were unusable

**Found by** a model's reading of [the earlier fix](bug-override-quorum-discards-intact-partitions.md), and reproduced in a cluster test.

**Cause.** A replica continued only from a stale store that covers its whole range.

**Fix.** If a node's stale stores of one history tile the range, it rewinds them to their common sequence and links them into one
stale store, which then takes the usual path.

A replica that still has no source asks every node for its unassigned stores, and copies those that tile its range. The copies keep their
history, so they are joined and checked like local ones. This also recovers a partition that the lost history had moved whole.

**Cost.** Until the override is complete, such a replica calls every node after each fourth failed attempt.

A range of which one part is on lost nodes only cannot be joined, nor can parts that differ in commits of the surviving log.
`abandon-data` refused for those, so the operator could only give up the whole range. It now halves such a partition until each remaining
store covers one, and waits up to two minutes for the replicas to copy them. Only the other parts are recorded as lost. It asks every node
that is up, since one without partitions may have such a store.

**Tests.** The three `stores_that_the_lost_history_has_*` and `the_rest_of_a_range_is_served_if_one_part_is_only_on_lost_nodes` in
`crates/cluster/tests/data_plane/overrides.rs`.
