# A file with ids counts twice beside a committing load

**Found by** the author of the [batches of files](../ingested-files.md#files-with-a-common-id), and reproduced by a tester.

**How it showed.** A load of 100 clicks without ids and an `ingest` of them with ids and another cost both succeeded, and left 200 events without a warning. With `ingest` timed to the commit on three
busy nodes, that happened in 16 of 24 attempts. Release 0.5.0 refused one command in all 20. With equal values, the events counted once.

**Cause.** Only another load or a deletion makes a probe stale. A feed's batch would get the load refused by its hours, but a file's batch is recorded as loaded rows, and so is matched only by value.

**Fix.** The batch of a file is void while a sealed load may have its events under other ids, and the command then sends [one commit](../ingested-files.md#one-commit-for-each-file) as a load. A load that is sealed later is probed against the batch.
Making the probe stale instead would need a record of each batch's sequence and a recount by the replicas, and a feed of files could starve the load.

**Test.** `identity/test_ingest_during_commit_of_load.py`, and `write_history_tests.rs` without timing.
