# In a new dataset, the reload check takes events that differ after the sixth decimal place for the same one

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the second load is refused, since it "would duplicate" the first event. The advised replacement would delete that
event.

**Cause:** `format_value` and IDENTITY_PLACE_COUNT (crates/formats/src/reload.rs) round to six places in every dataset.

**Open.** No fix has been attempted.

**Test:** `checks/regressions/input/reload_check_ignores_seventh_decimal.py`, which is expected to fail.
