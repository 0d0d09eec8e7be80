# Parts read untyped property differently

**Found by** an independent model test of input. Open.

**How it shows:** `load-add` parts with `NULL` in an `unknown` property store null and text.

**Cause:** the assumed type is no recorded reading.

**Test.** `parts_read_untyped_property_differently` is expected to fail.
