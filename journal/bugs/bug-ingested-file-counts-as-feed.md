# `ingest FILE` with ids doubled a feed without ids

**Found by** an independent model test of the clients.

**How it showed.** A feed without ids and an ingested file of the same events, with an id in every row, gave 200 events for 100, in either order.

**Cause.** If no row lacked an id, `ingest` made no load, so its rows counted as more of the feed.

**Fix.** `ingest FILE` always commits its load, which records the file's hours and is refused for them. No probe sees the rows that follow as batches, so the commit of that load, and of any other load of their hours within a day, makes the replicas compare their values. If the load is empty and the first of a week, it is also checked against earlier files like the first batch of a feed.

**What the first fix got wrong.** A second model test found that it compared the batches only if the load was empty, missed a load during the second pass, and refused the next day's file if a key was sometimes null.

**Cost.** One load commit for each such command. A file with ids no longer makes a feed count as running.

**Test.** `test_ingested_file_beside_feed.py`, `test_load_during_ingest.py`, `test_ingest_refuses_next_file.py`.
