# A small ingested file doubled if its key was read differently

**Found by** a tester who read the changes to event identity.

**How it showed.** A file in which every row has the key was ingested again with another `--rename` or `--float-labels`. 100 events counted as 200, whereas `load` refused it.

**Cause.** The digest of a file omits the key. A load finds such rows by their generated ids, which a batch does not compare.

**Fix.** A known file with a row that has only the key is a load, and so is any file with `_generated_id`. **Cost:** those wait for bulk loads, even if they add nothing. The key's values in the digest would have kept a repeat fast, but a digest from before the key's declaration has none. Sending every file with only the key as a load would have slowed each feed of such files.

**Limit.** The history forgets a batch's file after 900 newer ones.

**Test.** `identity/test_ingest_rereads_other_key.py`.
