# A declared property became the event id

**Found by** an independent model test of the clients and connectors. Two purchases with the property `eventId` became one
event without it.

**Cause.** The Python producer took any similar name as the id, since [an earlier
fix](bug-producer-rejects-folded-event-id.md). In Kafka, the first message of a batch decided for all of it.

**Fix.** In both, such a name is the property if the dataset has one. The producer asks when it first meets the name. Files
keep the rule that their header decides, since another one would double the events of a file that is loaded again.

**Cost.** One request per producer that sends such a name.

**Test.** The script, `test_a_declared_property_is_no_event_id` in `python/tests/test_values.py`, and
`a_declared_property_is_never_the_event_id` in `crates/userseq/tests/commands/consume/faults.rs`.
