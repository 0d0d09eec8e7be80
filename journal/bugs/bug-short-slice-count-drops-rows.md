# A short slice_count dropped acknowledged rows

**Found by** an independent model review of the code.

**How it showed.** Two slices were finished with `slice_count` 1 and `event_count` 2. The commit acknowledged two events and
stored one.

**Cause.** Nothing compared the declared count with the rows.

**Fix.** The commit gives 409 unless the replicas have prepared exactly the declared number of rows.

**Cost.** None measured.

**Test.** `a_wrong_slice_count_commits_nothing` in `crates/cluster/tests/data_plane/loads.rs`.
