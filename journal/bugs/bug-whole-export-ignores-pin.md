# The export of a pinned snapshot gets 410 unless it has `part` and `part_count`

Found by an independent model test of the fixes of release 0.4.0.

**Result:** 410 `snapshot_expired`, while the pin can be renewed.

**Cause:** `export_selection` (crates/cluster/src/export.rs) checks only the catalog's retention; only `export_range` honours
pins.

**Fix.** It also accepts the snapshot of a pin that the catalog has recorded. Beyond 64 pins of a dataset, only parts can be read.

**Failed attempt.** Asking the replicas also admitted a snapshot that only another running export retained, which
`an_export_keeps_its_snapshot_beyond_the_retention` forbids.

**Test:** `a_whole_export_reads_a_snapshot_while_it_is_pinned`.
