# An empty or padded string counted twice beside its CSV row

**Found by** an independent model test of the input formats. Live events without ids had `""` and `"shoes "`. The nightly CSV file gave null and `shoes`.

**Cause.** An unquoted field loses those distinctions, and the reload check had no second reading for it. Nor had it one for `True` and `true`.

**Rejected.** Reading `""` as null, or trimming, in every format: that merges distinct values and changes what earlier files give.

**First failed attempt.** Those became second readings of every write. `ingest` then refused an NDJSON file whose users had both `shoes` and
`shoes ` at one timestamp, after 50,959 of its 360,000 events.

**Second failed attempt.** Only loads looked up exact strings, and every CSV row with an empty `string` field was looked up. That
[refused a valid nightly file](bug-similar-strings-refuse-nightly-json.md), and let
[a batch of one row exhaust a node](bug-empty-csv-field-exceeds-memory-limit.md). Both are worse than this bug, so the readings were removed.

**Still open,** in either order of the writes. The dataset does not record a row's format. So the stored row and the write are the same as when
a feed has two distinct events, and no check of them can accept one case and refuse the other. An `event_id` avoids it, as does a nightly load with `--replace-from`.

**Tests.** `empty_string_doubles_across_formats` and `live_empty_string_doubles_csv_row` are expected failures. `feed_of_similar_strings_is_refused` passes.
