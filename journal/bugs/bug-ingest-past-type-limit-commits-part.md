# `ingest FILE` past the limit on event types committed most of the file

**Found by** a tester of the clients.

**How it showed.** Of 600,000 rows with ids, whose last 20,000 had distinct types, the failed command had committed 589,824.

**Cause.** The file was sent as many live batches, and the validation before them did not count event types.

**Fix.** An ingested file is [one commit](../ingested-files.md).

**Test.** `test_ingest_file_exceeds_type_limit.py`.
