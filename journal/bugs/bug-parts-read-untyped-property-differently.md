# Parts read untyped property differently

**Found by** an independent model test of input.

**How it showed:** `load-add` parts with `NULL` in an `unknown` property stored null and text.

**Cause:** the assumed type was no recorded reading.

**Fix:** a part records whether it reads such words as null, or reads them as text or makes the property a `string`, in any format.
The later part is refused, and the message asks to declare the type.

**Test:** `parts_conflict_whatever_their_headers_formats_and_other_columns`, and the script `parts_read_untyped_property_differently`.
