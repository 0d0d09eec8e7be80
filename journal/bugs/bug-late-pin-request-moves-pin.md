# A late copy of the request that creates a pin moves it to a newer snapshot, so the export that relies on it gets 410

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the renewal names another snapshot, and the export gets 410.

**Cause:** `create_pin` (crates/cluster/src/pins.rs) chooses a new snapshot although the pin exists, and both the replicas and
`RecordPin` overwrite the earlier one.

**Fix.** The replicas and `RecordPin` keep a pin's first snapshot and its latest expiry time. A `PUT` that names another
snapshot gets 409.

**Failed attempt.** Answering with the newest snapshot among the replicas' replies still failed the test. So did
proposing the requested snapshot, which the catalog echoes when it has no room for the pin; the replicas' oldest one is proposed.

**Cost.** Only a release shortens a pin.

**Test:** `a_late_request_neither_moves_nor_shortens_a_pin`.
