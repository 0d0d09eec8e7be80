# An empty or padded string counted twice beside its CSV row

**Found by** an independent model test of the input formats. Live events without ids had `""` and `"shoes "`. The nightly CSV file gave null and `shoes`.

**Cause.** An unquoted field loses those distinctions, and the reload check had no second reading for it. Nor had it one for `True` and `true`.

**Rejected.** Reading `""` as null, or trimming, in every format: that merges distinct values and changes what earlier files give.

**Fix.** Those are second readings. One flag per row covers its empty fields, since one respelling per cell would take many times the memory of a sparse file.

**Failed attempt.** The first version also looked up the exact strings of live batches. `ingest` then refused an NDJSON file whose users had both `shoes` and
`shoes ` at one timestamp, after 50,959 of its 360,000 events. Now only a load looks those up; its own rows never refuse each other.

**Still open.** A live JSON event that arrives after its CSV row counts twice (`live_empty_string_doubles_csv_row`). The stored row and the
batch are the same as when a feed sends two distinct events, so no check of them can accept one case and refuse the other.

**Cost.** CSV rows without ids that have an empty `string` field are looked up. A nightly CSV file beside such a feed needs `--replace-from`.
A load is also refused if a distinct row of an earlier commit differs from one of its own only in this way.

**Tests.** `empty_string_doubles_across_formats`, `feed_of_similar_strings_is_refused`; `every_other_reading_of_a_value_is_found` in `crates/formats`.
