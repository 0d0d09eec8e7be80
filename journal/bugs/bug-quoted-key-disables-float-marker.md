# A quoted key changed the matches of a table's floats

**Found by** an independent model test of 86be9029.

**How it showed.** With the keys `120.0` and `"2.0"`, the value `120.0` matched no row, and `2` matched the quoted key.

**Cause.** One marker column stood for converted and for unconverted floats, and a query told them apart by whether a key such as `2.0` remained.

**Fix.** The put knows which it did, and records a conversion as `_key_was_float`. Any float that remains under that marker was quoted, and is exact.

**Limit.** Under `_key_is_float`, a quoted `"2.0"` is stored like an unquoted one, and so also matches `2`.

**Tests.** `quoted_key_disables_float_marker` and the conformance case `a_marker_column_matches_both_spellings`.
