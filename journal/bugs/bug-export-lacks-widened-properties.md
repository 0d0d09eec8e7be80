# A repeated batch doubles in a dataset that was created from an export

**Found by** an independent test of the changes to generated ids.

**How it showed.** A batch has one `N/A` in a property that was `unknown`. The dataset is moved by `export` and `load`, the feed goes on, and the batch is sent again. Its 100 rows count twice.

**Cause.** Since [this fix](bug-widening-changes-ids-of-batch.md), ids depend on which properties were `unknown`. A backup has that record, but an export did not.

**Fix.** Parquet and Arrow exports with `_generated_id` have the dataset's scheme of ids in their metadata. `load` passes it to the commit, as a restore does.

**Still open.** CSV and NDJSON have no metadata, and loads from S3 or Python do not read it, as for the declarations.

**Test.** `test_export_loses_widening.py` (xfail for CSV).
