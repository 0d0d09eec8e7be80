# One DuckDB relation was added again by every `load`

**Found by** an independent model test of the clients.

**How it showed.** With `append`, three loads of one relation with nulls gave 900,000 events, not 300,000.

**Cause.** The source was a hash of each slice's bytes. Those behind nulls are undefined, and chunks change them too.

**Fix.** The client sends the fingerprint of the values, and the first row of each slice. See [the migration](../generated-event-ids.md#changing-a-stored-function).

**Cost.** The client hashes each frame that lacks an `event_id` in some row.

**Test.** `test_repeated_duckdb_frame.py`.
