# A stream merges text ids as floats (open)

**Found by** a model's search for other paths of `quoted_text_ids_merged_as_floats`, and shown by `stream_merges_text_ids_as_floats`. On
standard input to `ingest`, `7` and `7.0` are one user beside `07`, even with `--float-labels text`.

**Cause.** A float id stays text only beside a text id, and a stream has no survey that could find one.

**Options, none of which was built.**

- Apply `text` to every id of a stream. A stream with pandas' ids `101.0` and a column of versions needs that option for the versions.
  Its users would silently split from those that 0.3.0 and `load` store.
- Refuse a float id in a stream under `text`. That refuses the same ordinary stream, and no option could settle it.
- Fail once a stream has shown both kinds of id. Earlier batches are committed by then, and in `consume`, which uses the same reader,
  the validity of a message would depend on its batch.

A separate option for ids would settle it.
