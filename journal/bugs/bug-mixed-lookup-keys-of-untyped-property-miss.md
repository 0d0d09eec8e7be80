# A lookup key of an `unknown` property is accepted and misses its events, if the key column is not purely numeric

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the table gets 200, and the event whose text equals the key has the label null.

**Cause:** `format_table_key` (crates/formats/src/table_key.rs) compares the text only with the spelling in the type of the
whole column. One other key or a leading zero makes that `string`, but the property can still become a number or a boolean.

**Fix:** each key is also compared with its spelling in the type that it has by itself, and as an `integer` if it is one, such as
`03`. It then gets the refusal that docs/tables.md describes.

**Cost:** such a table needs a declared type even if the property would have become a `string`. That includes the versions `1.10` and
`2.0.1`, which `a_lookup_key_is_read_like_its_property` accepted for an `unknown` property, and now reads for a `string`.

**Replaced:** the refusal could not cover `1` in a `boolean`. Queries now [match by value](bug-padded-decimal-key-of-untyped-property-misses.md).

**Test:** `checks/regressions/cluster/mixed_lookup_keys_of_untyped_property_miss.py`.
