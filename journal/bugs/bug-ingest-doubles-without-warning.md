# `ingest FILE` doubled loaded events without a warning

**Found by** an independent test of recent fixes.

**How it showed.** Clicks were loaded without ids, and ingested with ids and another `cost`. They counted twice after any recent feed or `ingest`, or if one row lacked an id.

**Cause.** Those cases had a running feed's exemption from the refusal, but the warning covers only rows that are recorded as a feed's.

**Fix.** A new file whose batches share an hour and type with loaded rows that have no id or key is always refused.

**Cost.** Such a file needs `load`, even if its users are others.

**Open.** Loaded rows with only the key, beside batches with only an `event_id`, keep the exemption: a series with a sometimes-null key needs it.

**Test.** `identity/test_ingest_doubles_without_warning.py`.
