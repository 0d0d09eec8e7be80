# `ingest FILE` doubled loaded events without a warning

**Found by** an independent test of recent fixes.

**How it showed.** Clicks were loaded without ids, and ingested with ids and another `cost`. They counted twice after any recent feed or `ingest`, or if one row lacked an id.

**Cause.** Those cases had a running feed's exemption from the refusal, but the warning covers only rows that are recorded as a feed's.

**Fix.** A file in the hours of such rows is [one load](../ingested-files.md), so the replicas compare each of its rows with the stored ties before the commit. A first fix refused by the hour, also for other users, and
missed loaded rows with only the key beside batches with only an `event_id`.

**Test.** `identity/test_ingest_doubles_without_warning.py`.
