# The first NDJSON row decided whether `eventId` was the id of other rows

**Found by** an independent model test of input.

**How it showed.** After a first row with `event_id`, a load made `eventId` of other rows a property, and redelivered events counted twice from then on.

**Cause.** `ColumnNames` took the keys of the first row for a header, in which a similar name beside the exact one is a property.

**Fix.** In NDJSON such a name is the id unless the dataset has the property. If one row has both names, the survey runs again, and
infers the property. A null `eventId` beside `event_id` is still ignored. A dataset that 0.3.0 gave the property keeps it, so a reload adds nothing.

**Cost.** A file with both names in one row is surveyed twice.

**Tests.** `first_json_row_decides_event_id` and `the_first_json_row_does_not_decide_the_event_id_of_others`.
