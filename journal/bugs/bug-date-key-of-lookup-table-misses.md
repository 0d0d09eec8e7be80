# A date key of a lookup table missed its events

**Found by** an independent model test of input.

**Showed:** events had `13/03/2026` and `TBD`, and the table only dates. No event got a label. The reverse failed too.

**Cause:** a CSV date becomes `2026-03-13` unless its column has other text, and the table and the events have different columns.

**Fix:** the key keeps its spelling, and a query also [reads it](bug-padded-decimal-key-of-untyped-property-misses.md) as a date, in
the order that the table's keys prove. The date parser moved to the model for that. Storing a row for each spelling would have
been simpler, but changes the row count and the export.

**Cost:** a table's export has such keys as they were written. Two spellings of one date are two keys, whose [conflict fails a query](bug-lookup-accepts-conflicting-spellings.md).

A key whose order only an option or another column gives is converted as before, and [has a marker](bug-respelled-lookup-key-misses-text.md).

**Tests:** `a_key_matches_the_events_that_have_its_text_whatever_type_they_get`, and `date_key_of_lookup_table_misses`.
