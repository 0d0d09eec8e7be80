# A stream merges text ids as floats

**Found by** a model's search for other paths of `quoted_text_ids_merged_as_floats`, and shown by `stream_merges_text_ids_as_floats`. On
standard input to `ingest`, `7` and `7.0` are one user beside `07`, even with `--float-labels text`.

**Cause.** A float id stays text only beside a text id, and a stream has no survey that could find one.

**Options that were not built.**

- Apply `text` to every id of a stream. A stream with pandas' ids `101.0` and a column of versions needs that option for the versions.
  Its users would silently split from those that 0.3.0 and `load` store.
- Refuse a float id in a stream under `text`. That refuses the same ordinary stream, and no option could settle it.

**Fix.** `StreamEvidence` records which kind of id each column had first. After a text id, a float id is read as in a file: as text
under `text`, and otherwise as an invalid row. A text id after a float id stops the command, even with `--rejected-rows`. The error names
`--float-labels integer` and `verbatim`, which depend on no other row. Kafka messages are JSON, whose ids are numbers or strings.

**Cost.** Rows that were committed before the first text id keep their integers, and the error says so. They equal the start of an
ordinary stream from pandas, which must be sent as it arrives.

**Tests.** The script, `a_stream_merges_no_float_id_beside_text_ids` and `a_stream_fails_or_has_the_events_of_its_file`.
