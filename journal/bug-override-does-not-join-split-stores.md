# After an override, stores that the lost history had split were unusable

**Found by** a model's reading of [the earlier fix](bug-override-quorum-discards-intact-partitions.md), and reproduced in a cluster test.

**Cause.** A replica continued only from a stale store that covers its whole range.

**Fix.** If a node's stale stores of one history tile the range, it rewinds them to their common sequence and links them into one
stale store, which then takes the usual path.

**Limit.** Parts that have moved to different nodes are not joined, nor are parts that differ in commits of the surviving log. Their
files are kept, and `abandon-data` refuses and names them.

**Test.** `stores_that_the_lost_history_has_split_are_joined` in `crates/cluster/tests/data_plane/overrides.rs`.
