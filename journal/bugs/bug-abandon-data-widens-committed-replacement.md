# A committed replacement deleted later events after abandon-data

Found by an independent model test of the operator's tools. An old copy replayed a replacement that was still in the log, and
lost about 500 live events that it had.

**Cause.** A store that skipped an interval made all its rows visible from sequence 0, so they were in the replacement's base.
The earlier fix had aborted only the uncommitted replacements.

**Fix.** That store keeps its earlier snapshots. If it continues from the newest snapshot of a lost history and so lacks the
base, the command refuses. `crates/cluster/src/abandonment.rs` now lists what becomes of each kind of commit.

**Test.** `a_replacement_above_the_log_floor_deletes_exactly_its_base` in `crates/cluster/tests/data_plane/purges/abandonment.rs`.
The refusal has no test.
