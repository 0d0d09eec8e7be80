# An export under a row filter had no generated ids

**Found by** an independent model test of the clients.

**How it showed.** Two exports by a token with `--where`, loaded into a dataset with `append`, counted their common day twice.

**Cause.** `export` writes `_generated_id` if the write history has such events, and took the 403 of that history for none.

**Fix.** Without the history, it writes the column.

**Cost.** Such an export has the column even if it is all null.

**Test.** `access/test_filtered_export_ids.py`.
