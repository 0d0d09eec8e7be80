# A table key with a trailing space or an apostrophe missed its events

**Found by** an independent model test of input and upgrades.
The CSV keys `Spring Sale ` and `"'+red, +shoes"` gave null columns for events with exactly that text. 0.3.0 matched them.

**Cause.** A put [read the key like a CSV label](bug-lookup-key-differs-from-property.md), which is trimmed, and removed the `'` as the
escape of a formula. Events from other formats keep the spaces, and all but those of an export keep the `'`.

**Fix.** The file cannot show which spelling the events have, so both match. An unquoted key [loses its spaces](bug-padded-keys-escape-conflict-check.md), and the marker column
`_key_has_spaces` matches it with any spaces too. A key still loses its `'`, since flat results and exports without a `string` column have
no mark in their header, and `_key_was_escaped` matches it with the `'` too. Keys of `event_type` get the same markers.

Matching without a marker was not built: it would change the answers of tables from NDJSON and Parquet, whose keys are exact.

**Cost.** Such a table has another empty column. So has one that is put from its own CSV export, if it has a key such as `+1555` and no
`string` column. The quoted keys `"'+a, b"` and `"+a, b"` are still one key, so the put fails if their rows differ.

**Tests.** `table_key_with_trailing_space_misses` and `a_marker_column_matches_both_spellings`.
