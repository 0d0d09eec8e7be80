# `load-add` accepted parts that one `load` refuses

**Found by** independent model tests of input, as leads, and by a seeded comparison of parts with one load.

| Parts | Before |
|---|---|
| `13/03/2026` and `03/04/2026`, and `03/13/2026` | Each part had its own date order. |
| The JSON, Parquet or Arrow strings `"1.250"` and `"3,5"` in a `decimal` | 1.25 was stored. |
| `7.0` in a `string`, and nulls in that column | `7.0` was stored, although pandas may have written it for `7`. |
| `1.250`, and `3,5` in another numeric column | 1.25 was stored. |

**Cause:** `list_part_readings` recorded no date order, no nulls, nothing across columns, and nothing for formats other than CSV.

**Fix:** it records all four. The later part is refused, and the message names the option.

**Cost:** `load-add` reads NDJSON twice, and Parquet and Arrow too if a timestamp, a number or an `unknown` property is a string there.
Parts are compared in pairs, so one with only `2.0` and one with only nulls need `--float-labels` even if a third has `2.1`.

**Test:** `parts_without_a_conflict_have_the_events_of_one_load` (seeded) and
`parts_conflict_whatever_their_headers_formats_and_other_columns`.
