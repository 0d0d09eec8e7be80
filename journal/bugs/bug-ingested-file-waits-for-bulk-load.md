# `ingest FILE` waits for an unrelated bulk load

**Found by** a tester.

**How it showed.** On one busy node, files of 100 rows with ids took up to 7.0 and 7.7 s beside two loads of 12 million rows of another day, which took 7.8 and 8.7 s. Standard input took up to 1.0 s,
and so did the files under 0.5.0 (1.1 s). In one run each on three nodes, 128 parallel commands committed 5 files a second, and 64 under 0.5.0 committed 60.

**Cause.** Every file was [one load](../ingested-files.md), and `prepare_loads` prepares the loads of a store one after another. Each commit also makes the probes of all loads of its hours stale, even if every row has an id.

**Fix.** A small file whose rows have a common id is [one live batch](../ingested-files.md#one-commit-for-each-file). Other files still wait, as only their rows without ids did in 0.5.0.

**Test.** `writes/test_ingest_beside_bulk_load.py`.
