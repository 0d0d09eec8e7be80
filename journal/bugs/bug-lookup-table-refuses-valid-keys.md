# A table refused keys that events accept

**Found by** an independent model test of public reports. `NA`, booleans, decimals and a quoted tab-separated file were
errors.

**Cause.** The key was read as a `user_id`, and only a quoted timestamp proved that a writer quotes.

**Fix.** See [the key](bug-lookup-key-differs-from-property.md). In a table, a quoted header is that proof.

**Cost.** None.

**Test.** `a_lookup_key_is_read_like_its_property`.
