# A file with a key counts twice after a change of its settings

**Found by** a tester.

**How it showed.** A file whose row had the key and no `event_id` was written twice, the second time with `--timezone`. Two loads were refused, but any pair with `ingest` left two events, as in release 0.5.0.

**Cause.** [Batches of a file](../ingested-files.md#files-with-a-common-id) neither record the file's digest nor check an earlier one.

**Fix.** A file is [one commit](../ingested-files.md#one-commit-for-each-file), which records and checks its digest also as a batch. `ingest` has `--allow-reread`.

**Test.** `identity/test_ingest_rereads_keyed_file.py`.
