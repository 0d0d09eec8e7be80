# A file with ids cannot be ingested again to add its rejected rows

**Found by** a tester.

**How it showed.** After a run with `--rejected-rows`, a run with a corrected `--user-id` was refused. The message advises `--allow-reread`, which `ingest` lacks, or a replacement, which deletes other events of those times.
`load --allow-reread` would undo corrections. 0.5.0 adds the missing row.

**Cause.** The check of known files compares the digest of all accepted rows, even if each has an id. 0.5.0 recorded no digest of an ingested file with ids.

**Fix.** `ingest` has `--allow-reread`. The first fix recorded no digest of a file with ids, which [doubled its events](bug-ingest-rereads-keyed-file.md).

**Test.** `identity/test_ingest_refuses_rows_with_ids.py`.
