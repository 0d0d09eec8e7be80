# Checking writes against the true events

`identity/test_true_events.py` sends seeded writes of known events through every client. Its oracle bounds the stored copies of each event from the ids that the writes had.

## The oracle forgot that a load clears values

Seeds 126 and 141 were reported as failures, and the oracle as their cause.

**Seed 141, after an upgrade from 0.5.0: the oracle was wrong.** A message stored an event with an `event_id` and an `auction_id`. A load with that `event_id` and a null `auction_id` replaced it, which
[clears the value](../docs/corrections.md#absent-columns). `auction_id` then became the key, and a batch had only that. The two rows have no id in common, so with `append` both count. The oracle still credited the stored copy with the message's ids.

A loaded row now gives its ids to the copies that it replaces, and `ingest` does not. That permits a further copy only after a load has cleared the key. It forbids one after a load has added the key, which the oracle used to permit.
This change is not yet reviewed.

**Seed 126 did not fail** at d21846ca: in eleven runs of the old oracle, with and without the upgrade, four of them with each order of the concurrent writes forced. The cause of the report is unknown. Both seeds now run with the upgrade.
