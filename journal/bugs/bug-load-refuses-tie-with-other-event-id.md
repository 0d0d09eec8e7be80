# A load refused a tie although both rows had an `event_id`

**Found by** the author of [one commit for each ingested file](../ingested-files.md#one-commit-for-each-file), while comparing what a batch and a load accept.

**How it showed.** A stored click had the key and `e1`. A load of its tie with `e2` and a null key was refused, because "one of the two has no event_id".

**Cause.** The replicas compared the kinds of the two identities, and that of a row with the key hides its `event_id`.

**Fix.** Two ties that both have an `event_id` are no overlap, unless [a file lacks the key's columns](bug-export-with-replaced-event-ids-doubles.md). If the two ids are equal, another check still refuses the load.

**Test.** `identity/test_ingest_chooses_batches.py`.
