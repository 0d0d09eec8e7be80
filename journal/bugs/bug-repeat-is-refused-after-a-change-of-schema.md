# Two honest repeats are refused after a change of the schema

**Found by** an independent model test of the fixes to repeated requests. Neither lost or doubled an event unless the client then
changed its rows and its key.

## `repeated_batch_that_no_longer_parses_is_refused`

**Cause:** `find_first_reply` (crates/server/src/http/events/repeats.rs) looked up the hash of the bytes only if the body parsed under
the current schema and rules.

**Fix:** an invalid body whose key was used is parsed without a property such as `eventId`, or else with every property as a `string`.
That gives the counts of the reply; the recorded hashes decide whether it is a repeat. A key of 0.3.0 has no such hash, so its body is
read with the schema of the upgrade, with `eventId` as the id too, and with the occurrence numbers of that release. A body that is invalid
then, as with `007`, is read under each decimal separator and with float labels as integers.

**Cost:** up to three parses of a refused batch whose key was used, and ten if 0.3.0 used it. One with an unused key is no longer parsed again.
A reply that needed the strings lacks `rounded_value_count`.

**Limit:** the parser of 0.3.0 is not kept. By reading, a repeat of one of its batches is still refused if no option reproduces its reading.

## `repeated_table_slice_is_refused`

**Cause:** the keys of a repeat were spelled by the current type of the key's property, which `SliceRecord` lacks.

**Fix:** a type only widens, so a refused slice is parsed with each of the at most three earlier types. The recorded 128-bit hash
shows which was used. A query reads the first copy's key `yes` as the boolean, so it still matches its events.

**Tests:** both scripts, and `crates/server/tests/http/request_contents.rs`.
