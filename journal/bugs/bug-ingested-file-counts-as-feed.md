# `ingest FILE` with ids doubled a feed without ids

**Found by** an independent model test of the clients.

**How it showed.** A feed without ids and an ingested file of the same events, with an id in every row, gave 200 events for 100, in either order.

**Cause.** If no row lacked an id, `ingest` made no load, so its rows counted as more of the feed.

**Fix.** `ingest FILE` always commits its load, which records the file's hours and is refused for them. If the load is empty, the replicas have nothing to compare, so it is also checked against earlier files like the first batch of a feed.

**Cost.** One load commit for each such command. A file with ids no longer makes a feed count as running.

**Test.** `test_ingested_file_beside_feed.py`.
