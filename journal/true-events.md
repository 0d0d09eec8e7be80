# Checking writes against the true events

`identity/test_true_events.py` sends seeded writes of known events through every client. Its oracle bounds the stored copies of each event from the ids that the writes had.

## The oracle forgot that a load clears values

Seeds 126 and 141 were reported as failures, and the oracle as their cause.

**Seed 141, after an upgrade from 0.5.0: the oracle was wrong.** A message stored an event with an `event_id` and an `auction_id`. A load with that `event_id` and a null `auction_id` replaced it, which
[clears the value](../docs/corrections.md#absent-columns). `auction_id` then became the key, and a batch had only that. The two rows have no id in common, so with `append` both count. The oracle still credited the stored copy with the message's ids.

A loaded row now gives its ids to the copies that it replaces, and `ingest` does not. That permits a further copy only after a load has cleared the key. It forbids one after a load has added the key, which the oracle used to permit.
A model has [reviewed](check-reviews.md#the-oracle-of-true-events) this change.

**Seed 126 did not fail** at d21846ca: in twelve runs of the old oracle, with and without the upgrade. Four of them forced one or the other order of the concurrent writes. The cause of the report is unknown. Both seeds now run with the upgrade.

## New seeds

409 seeds ran against an optimized build of d21846ca, and one failed. A seed waits for about 45 epochs, so the node's clock ran six times as fast, under libfaketime. The aim of 2,000 did not fit on a busy machine.

| seeds | oracle | upgrade from 0.5.0 | outcome |
|---|---|---|---|
| 1000–1046, 1500–1546, 2000–2045, 2500–2546 | old | no | 186 of 187 passed. Seed 2526 doubles an event, because [ties choose greedily](bugs/bug-ties-choose-stored-events-greedily.md). |
| 3000–3025, 3500–3525, 4000–4024, 4500–4524 | new | no | All 102 passed. |
| 5000–5029, 5250–5280, 5500–5529, 5750–5778 | new | yes | All 120 passed. |

With the new oracle, the upgrade and a normal clock, the seeds 100 to 109, 126 and 141 pass.
