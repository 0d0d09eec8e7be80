# A batch that reuses an Idempotency-Key for other events gets 200 and is not stored, if it differs only by the string `NULL`

Found by an independent model test of the fixes of release 0.4.0.

**Result:** 200 with the first sequence.

**Cause:** `find_first_reply` (crates/server/src/http/events/repeats.rs) parses a refused batch as if the property had been
`unknown`, without checking that it was at the first commit.

The same search tried at most 15 schemas, so it could refuse a true repeat with over four columns of null words.

**Fix:** a keyed batch with a column whose reading can change records two more keys (`CommitKey::BoundToBody`), which depend on no
schema. One hashes the decompressed bytes. The other, for CSV, hashes the events with every all-null property read as a string, so
it has the null words, in any order of rows and columns. A refused batch is a repeat only if one is found. No schema is guessed.

**Rejected:** the hash of the bytes alone refused a reordered repeat, which the documentation allows. The other hash alone misses a
column that has since become a property of its own spelling. Recording when each property got its type does not tell the schema of
a batch, which is parsed before it gets its sequence.

**Cost:** for each such batch, up to 48 more bytes on the voters for an hour and, if it is CSV, a second parse, which keeps no rows.
Its time was not measured. The `conflict_count` of a repeat is that of the current schema.

**Keys of 0.3.0** (`legacy_null_word_batch_is_misidentified`) have only a hash of the events, so the search had remained for them.
The first `AdmitMember` now records each dataset's property types, one byte each, and such a batch is read with those alone.

**Open, and no fix exists** (`legacy_batch_typed_before_upgrade_is_refused`)**:** 0.3.0 stores the same key, event and schema for
`NULL` in an `unknown` property that it then makes a `string`, and for an empty cell. A request with `NULL` must get the first reply
after the former and a refusal after the latter. Both are refused, as by 0.3.0 itself, so that success means that the rows are stored.
The search accepted both.

**Tests:** `crates/server/tests/http/request_contents.rs`, and the script `reused_key_passes_with_null_word`.
