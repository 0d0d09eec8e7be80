# A frame whose missing ids were `""` counted again

**Found by** a tester of the clients.

**How it showed.** With `append`, three loads of one DuckDB relation gave 300,000, 450,000 and 600,000 events.

**Cause.** The client skipped the fingerprint if `event_id` had no Arrow null. A node also reads `""`, `"NULL"` and NaN as null, and then hashed the slice's bytes.

**Fix.** The fingerprint is skipped only for integers, decimals, UUIDs, and strings that all have a digit. So the client needs no copy of the node's list of words.

**Test.** `test_frame_with_empty_ids.py`.
