# Unique event types exhausted every replica

**Found by** an independent model test of stress.

**Symptom.** A feed had `event_type` and `event_id` swapped. Every batch got 200 until the replicas exceeded twice their
`--memory-limit`, and they did so again after each restart.

**Cause.** Nothing limited the event types of a dataset. Each type of each block has a descriptor of about 1 KB in memory,
and each type of a load an entry in the counts that replicas send to the committing node.

**Fix.** The catalog keeps the hashes of each dataset's types. A node proposes `AddEventTypes` when it logs a batch or
stages a slice that has a new one, and the command refuses to exceed the limit that it carries: 10,000, or one type per
500 KB of the node's memory limit if that is more. The refusal is 413, and commits no event. Deleting a selection of
events clears the hashes, so a dataset that wrong types have filled can take new ones again.

**Failed attempt.** At first every batch with a new type waited for its command. That put a second catalog round trip before
an ordinary write, which a scripted simulation case exposed. Up to 16 new types are now recorded in the background while
the dataset has fewer than half of its limit.

**Not chosen.** Counts in the replicas' reports lag behind the feed, and cannot tell a new type from a known one.

**Cost.** One more catalog command for a batch with a new type. The first version also refused
[stored data](bug-backup-with-many-event-types-cannot-be-restored.md) and counted
[uncommitted types](bug-aborted-load-fills-event-type-limit.md).

The limit did not help a cluster that already stored such types. That took [less memory for each](bug-stored-event-types-exhaust-memory.md).

**Test.** `event_types_past_the_limit_are_refused_on_every_node`, and the unit test in `catalog/src/state/event_types.rs`.
