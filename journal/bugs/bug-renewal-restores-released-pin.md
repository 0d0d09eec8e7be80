# The renewal of a released pin gets 200 for a moment, and pins the snapshot again

Found by an independent model test of the fixes of release 0.4.0.

**Result:** 200, and the pin exists again, so it delays purges for up to an hour.

**Cause:** a release only sets the expiry time. `PinTable::get_sequence` (crates/cluster/src/replica) ignores it, so the pin can
be renewed until maintenance removes it.

**Fix.** A release leaves a tombstone for an hour, on the replicas and in the catalog, which keeps 256 for each dataset.

**Cost.** The id of a released pin gets 410 for that hour, also in a `PUT`.

**Test:** `a_late_request_does_not_restore_a_released_pin`.
