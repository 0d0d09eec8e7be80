# A node returned an older snapshot than before

Found by an independent model test of recorded histories. An export named a new snapshot, and the next query on that
node an older one. The cause, the fix and the test are those of [the missed
load](bug-shared-query-misses-finished-load.md).
