# abandon-data undid a replacement whose rows were lost

Found by an independent model test of the operator's tools. About 500 replaced events returned, with a complete purge.

**Cause.** A replica skipped a lost load as a whole, and a replacement is also a deletion.

**Fix.** It applies such a replacement without rows. The catalog has its range and its base.

**Test.** `a_replacement_above_the_log_floor_deletes_exactly_its_base` in `crates/cluster/tests/data_plane/purges/abandonment.rs`.
