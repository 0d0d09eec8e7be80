# A lookup key did not match the same field of an event

**Found by** an independent model test of public reports. `True`, `19.50` and `13/03/2026` in both files gave null
columns.

**Cause.** The key was read as a `user_id`.

**Fix.** It is read as a value of the key property, and stored in the spelling of that value
(`formats/src/table_key.rs`). At first a key such as `NULL` of a numeric or boolean property became a missing key, which
refused tables that had loaded; the promise check found that. It keeps its text, and matches no event.

**Cost.** `table put` makes one more request. Tables that were put before keep their keys until they are put again.

**Test.** `a_lookup_key_is_read_like_its_property` and `a_lookup_key_matches_the_same_field_of_an_event`.
