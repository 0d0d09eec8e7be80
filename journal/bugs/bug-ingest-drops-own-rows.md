# `ingest FILE` dropped rows as repeats of its own file's

**Found by** an independent test of recent fixes. No release had it.

**How it showed.** A file had tied rows with and without an `event_id`, and an earlier file had rows without one in that hour. `ingest` reported 200 events and stored 100.

**Cause.** The first pass raised `loaded_until`, so the batches of the second were matched with the rows that the first had loaded.

**What the first fix got wrong.** It refused a file that had both kinds of rows in one hour before that bound, and so refused files of other users. It read the bound before
the same commit raised it: after one ingested click with an id, a file of 200 clicks added 100. It also missed ties of a key-only and an id-only row in two batches (300 events for 400), and a load between the passes.

**Fix.** A file without a common id is [one load](../ingested-files.md), whose rows are never compared with each other by value.

**Test.** `identity/test_ingest_drops_own_rows.py`, and `ingest_mixed_file` in `test_true_events.py`.
