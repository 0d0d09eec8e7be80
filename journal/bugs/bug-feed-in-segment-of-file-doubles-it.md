# A feed's batch in the segment of an ingested file doubled the file's events

**Found by** a tester who read the changes to event identity.

**How it showed.** A running feed without ids sent the events of a small file with ids within milliseconds of its `ingest`. 101 events counted as 201.

**Cause.** A segment raises `loaded_until` once, before its first batch, when the history lacks the hours of its own files.

**Fix.** The file's batch is void if a later batch of a feed in its segment may repeat it under other ids, so the client sends a load. Raising the bound for the file too would have made the replicas compare its own rows by value.

**Test.** `identity/test_file_and_feed_in_one_segment.py`, and `write_history_tests.rs` in the catalog.
