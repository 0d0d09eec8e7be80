# Padded table keys escaped the conflict check

**Found by** an independent model test of recent input fixes.
A put accepted the CSV keys `fall ` and ` fall` with differing rows, and CSV events matched neither.

**Cause.** [A fix](bug-table-key-with-trailing-space-misses.md) stored unquoted keys with their spaces, so the put compared no rows.

**Fix.** The key of a property is stored without them. With `_key_has_spaces`, a value that matches no key is trimmed and looked up again.

**Cost.** In such a table, any padding of a value matches. Keys that differ only in their padding must be quoted to stay distinct.
Keys of `event_type` are read like ids, and still keep their spaces.

**Test.** `padded_keys_escape_conflict_check` and `table_key_with_trailing_space_misses`.
