# A file with an `event_id` and the key counted twice under other values of the key

**Found by** a tester. Release 0.5.0 has it too.

**How it showed.** Each row of a file has an `event_id` and the key. `load` or `ingest` wrote it again with `--float-labels verbatim`, or with a `--rename` that
gives the key other values. Each row counted twice, with no refusal or warning. So did a file whose `event_id` was taken from another column.

**Cause.** Only generated ids showed that a stored tie is from the same file, and a row with an `event_id` has none. A `FileDigest` omitted the key and the `event_id`.

**Fix.** A digest has a checksum of each row's key, or else its `event_id`. A load that adds events is refused if that differs, unless it has `--allow-reread`,
and `ingest` sends such a file as a load. The checksum records the names of the key, so a declaration, a rename or a restore without the key refuses no unchanged file.

**Cost.** Up to two more hashes for each loaded row with an id, which was not measured, and 48 bytes of JSON for each file. One live batch therefore holds 32 files, not 40.

**Still open.** A digest of release 0.5.0 has no checksum, and one from before the key was declared or renamed has none of its values. Writing the file again supplies it, unless that is a live batch.

| Option | Why not |
|---|---|
| Refuse such a file if the load adds events | It refuses the next load of a directory that has gained a file. |
| A checksum of every property | Each load would hash all its values, and a digest would grow with its columns. |
| The replicas report ties with one `event_id` and two keys (not built) | It would end the case, but changes the probe of every load with a key. |

**Test.** `identity/test_reread_key_beside_event_id.py` (xfail for a file from before the key).
