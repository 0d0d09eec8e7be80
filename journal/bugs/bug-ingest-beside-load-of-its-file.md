# A file counted twice if `ingest` read it with other values of the key while its load committed

**Found by** a tester. Release 0.5.0 has it too.

**How it showed.** `load FILE` and `ingest FILE` ran at once, with `--rename` options that give the key other values. Both succeeded, and each row counted twice.
One after the other, the second was refused.

**Cause.** `find_reason_for_load` looked for the file only in the committed history. Of a sealed load it compared only the kinds of ids, which are equal.
The replicas had probed that load before the batch, and no digest showed its commit that the batch had read other ids.

**Fix.** The commit of the batch also looks for its files in the sealed loads, if a row has only the key. The commit of a load compares
[the ids in the digests](bug-reread-key-beside-event-id.md), which covers rows that also have an `event_id`.

**Cost.** Such an `ingest` waits for the load of its own file.

**Test.** `identity/test_ingest_beside_load_of_its_file.py`.
