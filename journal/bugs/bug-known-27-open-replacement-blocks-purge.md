# An open replacement blocked a purge without a bound

Found by an independent model test of tables and access. While the load got requests, an erased user stayed on disk and
exportable.

**Cause.** Stores retain the base of a replacement, and only an idle load was aborted.

**Fix.** The leader aborts a load 12 hours after a deletion that followed its beginning. A base or a pin that follows a
deletion can retain its bytes too, if the rewrite includes later commits. A node ends those once the deletion is a day old.

**Not chosen.** Aborting at the deletion would fail every replacement in a dataset with frequent erasures.

**Test.** `a_deletion_by_time_limits_pins_and_replacements` in `crates/catalog/src/state/purges.rs`, and
`a_snapshot_between_a_deletion_and_its_rewrite_is_below_the_purging_floor` in `crates/storage/tests/store/deletions.rs`.
