# A node with an old schema refused a valid export

**Found by** an independent model test of the core. A briefly paused node answered 400 to a matcher on a new property.

**Cause.** `events` and `columns` were checked against the node's own schema, and the error was not confirmed.

**Fix.** See [the dropped value](bug-stale-unknown-type-drops-value.md). A `property_count` above the known one refreshes the
schema too. An export by `part` of a sequence that was never published proved to be no bug: it is refused, or has exactly
the commits up to that sequence.

**Cost.** Without a quorum, an invalid export gets 503 instead of 400.

**Test.** The script, and `a_part_of_an_unpublished_sequence_is_refused_or_has_exactly_its_commits`.
