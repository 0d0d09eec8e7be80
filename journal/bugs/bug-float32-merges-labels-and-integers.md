# A float32 that had lost digits was a label or an integer

**Found by** an independent model test of the input formats. The campaigns 123456789 and 123456790 both became `1.2345679E+8`.

**Cause.** A float32 from 2^24 was marked only by its exponent, which labels and integers accept up to far larger values.

**Fix.** It is a `Cell::InexactNumber`, which only a `decimal` takes. So is a float16 from 2^11.

**Cost.** A file with such values that an earlier release loaded is refused. The tests of the float32 labels of 0.2.0 therefore use only small values.

**Tests.** `float32_merges_labels_and_integers`; `a_narrow_float_past_its_exact_integers_is_only_a_decimal` in `crates/formats`.
