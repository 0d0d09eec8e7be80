# `ingest FILE` and a feed refuse each other although every row has an `event_id`

**Found by** a tester.

**How it showed.** The key was null in some rows. A file of other users was refused after a feed, and so was the first batch after a file, because "one side has rows without an event_id". 0.5.0 accepts both.
The upgrade step names only a feed without ids, and the message advises a key, which the dataset has. `append` ends the refusal.

**Cause.** The record of covered hours has one kind of id for a row, so a row with both counts as having only the key. A file with ids used to count as a feed.

**Fix.** The record has a kind for rows with both ids, which is comparable to either. That also ends the refusal of `load`. The rows of 0.5.0 keep their kind.

**Test.** `identity/test_ingest_refuses_rows_with_ids.py`.
