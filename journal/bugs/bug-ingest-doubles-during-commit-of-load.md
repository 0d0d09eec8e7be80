# A file with ids counts twice beside a committing load

**Found by** the author of the [batches of files](../ingested-files.md#files-with-a-common-id), and reproduced by a tester.

**How it showed.** A load of 100 clicks without ids and an `ingest` of them with ids and another cost both succeeded, and left 200 events without a warning. With `ingest` timed to the commit on three
busy nodes, that happened in 16 of 24 attempts. Release 0.5.0 refused one command in all 20. With equal values, the events counted once.

**Cause.** Only another load or a deletion makes a probe stale. A feed's batch would get the load refused by its hours, but a file's batch is recorded as loaded rows, and so is matched only by value.

**Fix.** None yet.

**Test.** `identity/test_ingest_during_commit_of_load.py`.
