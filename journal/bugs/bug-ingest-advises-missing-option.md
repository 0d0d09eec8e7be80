# A file with ids cannot be ingested again to add its rejected rows

**Found by** a tester.

**How it showed.** After a run with `--rejected-rows`, a run with a corrected `--user-id` was refused. The message advises `--allow-reread`, which `ingest` lacks, or a replacement, which deletes other events of those times.
`load --allow-reread` would undo corrections. 0.5.0 adds the missing row.

**Cause.** The check of known files compares the digest of all accepted rows, even if each has an id. 0.5.0 recorded no digest of an ingested file with ids.

**Fix.** A file whose rows have [a common id](../ingested-files.md#files-with-a-common-id) is sent as live batches again, which record no digest. For other files, the message names `userseq load --allow-reread`.

**Test.** `identity/test_ingest_refuses_rows_with_ids.py`.
