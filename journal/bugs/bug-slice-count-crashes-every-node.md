# A huge slice_count ended every node

**Found by** an independent model test of behaviour under stress.

**How it showed.** A part with a `slice_count` of 10^9 exhausted the memory of all nodes at its commit, and again after each
restart.

**Cause.** Every replica listed the address of each declared slice before it looked for any.

**Fix.** The list starts with 4,096 addresses, and doubles only once all of them are found. So a load that an earlier release
sealed is harmless too, and `slice_count` needs no limit. A load may have a million parts, since every node holds them.

**Cost.** A replica selects the slices of a large load once for each doubling.

**Test.** `a_wrong_slice_count_commits_nothing` and `a_replica_copies_thousands_of_slices_that_it_missed` in
`crates/cluster/tests/data_plane/loads.rs`.
