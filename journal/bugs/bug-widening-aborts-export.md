# A widening aborted a running export

Found by an independent model test of the leads of earlier tests. The connection broke midway.

**Cause.** The file keeps the schema of the export's start, but later pages came from merged runs with wider types.

**Fix.** The exporting node converts each batch back to that schema. That is exact, because the schema was read after
the snapshot was chosen.

**Cost.** One pass over a widened column. Parts that begin on either side of a widening still differ in their types.

**Test.** `an_export_keeps_its_types_during_a_widening` in `crates/cluster/tests/data_plane/snapshots.rs`.
