# A node with an old schema refused a valid batch

**Found by** an independent model test of the core. A briefly paused node answered 400 to `2026` in a property that had just
become a `string`.

**Cause.** The old schema made it an integer, and the failure to widen the type did not lead to a second parse.

**Fix, cost and test** are those of [the dropped value](bug-stale-unknown-type-drops-value.md).

Two more decisions rested on an old state. The limit of event types counted those that a deletion had cleared, and is now
confirmed (`the_limit_of_event_types_does_not_count_those_that_another_node_has_cleared`). The renewal of a returned snapshot
used the uncorrected clock (`a_node_with_a_slow_clock_renews_an_old_snapshot_that_it_returns`).
