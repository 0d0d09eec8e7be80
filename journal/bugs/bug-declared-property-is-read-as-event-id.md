# Declared property was read as event id

**Found by** an independent model test of the clients.

**How it showed.** A dataset declared a property `eventId`, and a batch or load had it without `event_id`. Distinct events were
dropped, the property was null, and rows from Kafka doubled.

**Cause.** Only the Kafka decoder set `requires_exact_event_id`.

**Fix.** `Units::new`, through which every path reads, sets it from the schema. Callers that know the schema before they open their
inputs set it too, so that the survey treats the column as a property. Three details keep stored data safe:

- Release 0.3.0 stored such rows with the value as their id. Each value is now a respelling of `event_id`, so a reload is refused
  instead of doubling. It is taken from the cell, since the typed value has lost `101.0` or `undefined`.
- `eventId` still makes the header's other names snake case, so they fill the properties that they filled before.
- A node that reads `eventId` as the id confirms its schema, which may lack a property that was just declared.

**Cost.** Such a write looks up its rows among the stored events, and Arrow input is converted by row. A batch whose id is spelled
`eventId` takes one more catalog read. A dataset that declared `Event ID` and meant the id needs `--rename`.

**Tests.** The three tests of `eventId` in `crates/formats/tests/formats/names.rs`, and `declared_property_is_read_as_event_id`.
