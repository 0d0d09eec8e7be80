# A complete purge left quoted rows in the catalog

Found by an independent model test of the write path. After an expiry or a replacement, every voter's Raft log still had the
user id and values that a load's `conflict` quoted.

**Cause.** An expiry did not raise `redacted_index`, because its own command names nobody. A replacement is a load in the
log, so it was never redacted.

**Fix.** Every deletion is redacted when the log floor passes it. The quotes of loads that were committed with or after the
deletion stay, since their rows do.

**Cost.** Each expiry and replacement makes the voters write a checkpoint.

**Test.** `quoted_rows_leave_the_catalog_after_an_expiry_or_a_replacement` in `crates/cluster/tests/data_plane/purges.rs`.
