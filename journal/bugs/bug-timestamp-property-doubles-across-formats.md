# A timestamp property doubled events across formats

**Found by** an independent model test of an analyst's week. One frame, loaded as Parquet and as CSV, counted twice.

**Cause.** Parquet gives RFC 3339, and text stays as its writer spelled it.

**Fix.** The second write is refused, since the check compares such values as instants. See [the reload
check](bug-known-13-reload-sample-misses-old-rows.md). Rewriting text was not chosen: it changes strings, and every CSV
file with such a column could no longer be loaded again.

**Cost.** The two formats still give different spellings. A write with such a property and no `event_id` waits for a
lookup.

**Test.** `every_other_reading_of_a_value_is_found`.
