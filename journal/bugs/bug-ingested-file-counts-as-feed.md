# `ingest FILE` with ids doubled a feed without ids

**Found by** an independent model test of the clients.

**How it showed.** A feed without ids and an ingested file of the same events, with an id in every row, gave 200 events for 100, in either order.

**Cause.** If no row lacked an id, `ingest` made no load, so its rows counted as more of the feed.

**Fix.** [A file](../ingested-files.md) is recorded as one, also if it is sent in batches. Near a feed without ids it is one load, and is refused for its hours.

**What the first fix got wrong.** It committed an empty load before the batches. A second model test found that it compared the batches only if the load was empty, missed a load during the second pass, and refused the next day's file if a key was sometimes null.

**Cost.** A file with ids no longer makes a feed count as running.

**Test.** `test_ingested_file_beside_feed.py`, `test_load_during_ingest.py`, `test_ingest_refuses_next_file.py`.
