# The reload check missed times in Arrow strings and spreadsheets

**Found by** an independent model test. A row whose property was a Parquet timestamp counted twice when it came again as a
Parquet string, or as `3/13/2026 10:00`.

**Cause.** The bulk copy of Arrow strings recorded no other reading, and text had one only if it began with an ISO date.

**Fix.** Every text that parses as a date or a time is looked up. `3/4/2026` matches under either order of day and month, but
not `4/3/2026`.

**Cost.** More writes wait for a lookup. `ingest` and `consume` look such rows up twice, once themselves and once on the node.

**Test.** `every_other_reading_of_a_value_is_found` and `a_time_in_an_arrow_string_is_found_in_every_encoding`.
