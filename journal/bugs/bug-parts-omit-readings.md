# `load-add` accepted parts that one `load` refuses or reads otherwise

**Found by** independent model tests of input, as leads, and by a seeded comparison of parts with one load.

| Parts | Before |
|---|---|
| `13/03/2026` and `03/04/2026`, and `03/13/2026` | Each part had its own date order. |
| The JSON, Parquet or Arrow strings `"1.250"` and `"3,5"` in a `decimal` | 1.25 was stored. |
| `7.0` in a `string`, and nulls in that column | `7.0` was stored, although pandas may have written it for `7`. |
| `1.250`, and `3,5` in another numeric column | 1.25 was stored. |
| The directories `country=NULL` and `country=__HIVE_DEFAULT_PARTITION__` | Both were null; one `load` reads the first as text. |

**Cause:** `list_part_readings` recorded no date order, no nulls, nothing across columns or about directories, and nothing for formats other than CSV.

**Fix:** it records all of these. The later part is refused, and the message names the fix.

**Cost:** `load-add` reads NDJSON twice, and Parquet and Arrow too if a timestamp, a number or an `unknown` property is a string there.
Parts are compared in pairs, so one with only `2.0` and one with only nulls need `--float-labels` even if a third has `2.1`.

**Test:** `parts_without_a_conflict_have_the_events_of_one_load` (seeded), `a_part_records_how_it_reads_the_partition_null` and
`parts_conflict_whatever_their_headers_formats_and_other_columns`.
