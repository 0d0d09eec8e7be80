# The text of `round(x, 1)` had the places of `x`

**Found by** an independent model's test of recent fixes.

**How it showed.** `round(bid * 0.125, 1)::text` was `4.500`. 0.5.0 gave `4.5`.

**Cause.** Coercion put a cast around the second argument, which hid its value from the type of the result. The fix of `round` as a join key had then frozen that type.

**Fix.** The constant gets the type of the parameter before coercion.

**Test.** `test_text_of_rounded_decimal_has_requested_places`.
