# `abandon-data` gave up a table of which an old copy had every row

**Found by** an independent model test of the recovery fixes.

**Cause.** A store below the log floor continues by a recorded interval, and every record made a table unusable.

**Fix.** A table is one load. An interval that begins after that load, and continues from the snapshot at its beginning, costs it no
row: the command already refuses an interval that may hide an erasure. The record stays, since the replicas resume by it, but
queries, backups and the status ignore it.

**Test.** `a_replica_below_the_log_floor_keeps_the_tables_that_it_has` in `crates/cluster/tests/data_plane/abandonment.rs`.
