# A lookup key of an `unknown` property is accepted and misses its events, if the key column is not purely numeric

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the table gets 200, and the event whose text equals the key has the label null.

**Cause:** `format_table_key` (crates/formats/src/table_key.rs) compares the text only with the spelling in the type of the
whole column. One other key or a leading zero makes that `string`, but the property can still become a number or a boolean.

**Open.** No fix has been attempted.

**Test:** `checks/regressions/cluster/mixed_lookup_keys_of_untyped_property_miss.py`, which is expected to fail.
