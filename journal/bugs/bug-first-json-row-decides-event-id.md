# The first NDJSON row decided whether `eventId` was the id of other rows

Open. **Found by** an independent model test of input.

**How it showed.** After a first row with `event_id`, a load made `eventId` of other rows a property, and redelivered events counted twice from then on.

**Cause.** `ColumnNames` took the keys of the first row for a header, in which a similar name beside the exact one is a property.

**Failed attempt** (2b6570c, undone). Such a name was the id unless the dataset had the property, or one row had both names. An independent
model test of that rule found three regressions. An NDJSON export omits nulls, so no row need have both: its property `eventId` became the id,
and distinct events merged (`ndjson_export_turns_property_into_id`). One rejected or null row decided the file (`stray_row_removes_event_ids`),
and S3 objects were surveyed under different rules (`s3_load_mistypes_event_id_property`).

The first of these has the same bytes as a file of two producers, and must read back with the property. So no reading serves both.

**Test.** `first_json_row_decides_event_id` is expected to fail.
