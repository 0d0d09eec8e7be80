# A late copy of the request that creates a pin moves it to a newer snapshot, so the export that relies on it gets 410

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the renewal names another snapshot, and the export gets 410.

**Cause:** `create_pin` (crates/cluster/src/pins.rs) chooses a new snapshot although the pin exists, and both the replicas and
`RecordPin` overwrite the earlier one.

**Open.** No fix has been attempted.

**Test:** `checks/regressions/cluster/late_pin_request_moves_pin.py`, which is expected to fail.
