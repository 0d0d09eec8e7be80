# The export of a pinned snapshot gets 410 unless it has `part` and `part_count`

Found by an independent model test of the fixes of release 0.4.0.

**Result:** 410 `snapshot_expired`, while the pin can be renewed.

**Cause:** `export_selection` (crates/cluster/src/export.rs) checks only the catalog's retention; only `export_range` honours
pins.

**Open.** No fix has been attempted.

**Test:** `checks/regressions/cluster/whole_export_ignores_pin.py`, which is expected to fail.
