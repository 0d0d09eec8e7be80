# A backup of large events could not be restored

Found by an independent model test of the operator's tools. With 3 KB of text per event, `restore` and `load` failed
with 413 on every attempt.

**Cause.** Parquet is decoded in batches of 65,536 rows whatever their size, and a slice never split a batch.

**Fix.** The reader splits a decoded batch that has over 32 MiB of text, so `load`, `ingest`, S3 loads and restores all
get batches that fit a request, also from the backups that 0.3.0 wrote.

Decoding smaller batches would save the copy, but some readings depended on the rows of a decoded batch, and a footer's
sizes say little about a dictionary-encoded column.

**Cost.** The rows of such a batch are copied once more.

**Test.** `crates/formats/src/splitting.rs`, and the script.
