# The renewal of a released pin gets 200 for a moment, and pins the snapshot again

Found by an independent model test of the fixes of release 0.4.0.

**Result:** 200, and the pin exists again, so it delays purges for up to an hour.

**Cause:** a release only sets the expiry time. `PinTable::get_sequence` (crates/cluster/src/replica) ignores it, so the pin can
be renewed until maintenance removes it.

**Open.** No fix has been attempted.

**Test:** `checks/regressions/access/renewal_restores_released_pin.py`, which is expected to fail.
