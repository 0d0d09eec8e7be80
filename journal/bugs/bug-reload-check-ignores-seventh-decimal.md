# In a new dataset, the reload check takes events that differ after the sixth decimal place for the same one

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the second load is refused, since it "would duplicate" the first event. The advised replacement would delete that
event.

**Cause:** `format_value` and IDENTITY_PLACE_COUNT (crates/formats/src/reload.rs) round to six places in every dataset.

**Fix:** the check takes the dataset's precision. A client asks for it in one more request, only if the lookup found events.

**Test:** `checks/regressions/input/reload_check_ignores_seventh_decimal.py`, and
`decimals_are_compared_at_the_precision_of_the_dataset`.
