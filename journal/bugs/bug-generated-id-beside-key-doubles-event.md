# A row with a stored event's generated id was added beside its key

**Found by** an independent model test of the clients.

**How it showed.** With a key and `append`, loading an export of one column with `--generated-ids` turned 101 events into 201.

**Cause.** The generated id of a row with the key was ignored, and `append` waived the overlap.

**Fix.** The [check of a load against its own source](bug-ingest-and-load-rank-ties-differently.md) reads the generated ids of keyed rows too.

**Cost.** An export that corrects a keyed dataset needs the key's columns.

**Second case.** A load by key replaces those ids, so an export from before it still doubled. Refusing every tie of a load that has `_generated_id` without the key's
columns was built and withdrawn: NDJSON omits null values, so it also refused whole exports of types that have no key. Such a load is now refused only if its rows lie in
hours in which the write history has their type with the key.

**Test.** `test_generated_id_beside_key.py`.
