# Two honest repeats are refused after a change of the schema

**Found by** an independent model test of the fixes to repeated requests. Open; no fix has been attempted. Neither loses or doubles an
event unless the client then changes its rows and its key.

| script | cause | untested design |
|---|---|---|
| `repeated_batch_that_no_longer_parses_is_refused` | `find_first_reply` looks up the hash of the bytes only if the body parses under the current schema and rules. | Hash the decompressed bytes before parsing. For a key of 0.3.0, which recorded no such hash, also try its reading of `eventId`. |
| `repeated_table_slice_is_refused` | `SliceRecord` lacks the type of the table's key property, so the repeat is parsed otherwise. | Record that type. The first copy's keys must then still match their events. |
