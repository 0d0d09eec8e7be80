# A file with an `event_id` and the key counts twice under other values of the key

Found by a tester. Open; 0.5.0 has it too.

**How it shows.** Each row of a file has an `event_id` and the key. `load` or `ingest` writes it again with `--float-labels verbatim`, or with a `--rename` that
gives the key other values. Each row counts twice, with no refusal or warning. Without the `event_id`, the second command is refused.
The changelog says that a file with ids no longer counts twice under other values of the key.

**Cause.** Only generated ids show that a stored tie is from the same file, and a row with an `event_id` has none. A `FileDigest` omits the key and the `event_id`.
So it also suffices that one of the two readings has the `event_id`, or that `--rename` takes the `event_id` from another column.

**Possible fix.** Add a checksum of the ids to `FileDigest`.

**Test.** `checks/regressions/identity/test_reread_key_beside_event_id.py`.
