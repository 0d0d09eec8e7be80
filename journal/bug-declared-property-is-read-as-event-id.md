# Declared property is read as event id

**Found by** an independent model test of the clients. Open.

**How it shows:** a dataset declares a property `eventId`, and a batch or load has it without `event_id`: distinct events are dropped, the property is null, and rows from Kafka double.

**Cause:** only kafka/decode.rs:36 sets `requires_exact_event_id`.

**Test.** `declared_property_is_read_as_event_id` is expected to fail.
