# abandon-data brought deleted events back

Found by an independent model test of the recovery fixes. In a dataset with a time to live, it continued from an old
copy that lacked a deletion with `before`. The fix that keeps old copies had introduced this.

**Cause.** Every deletion by time was taken for an expiry that the next one repeats.

**Fix.** That holds only if its cutoff is at most that of the last expiry under the current time to live.

**Test.** `a_time_to_live_does_not_excuse_a_replica_that_lacks_a_later_cutoff` in
`crates/cluster/tests/data_plane/abandonment.rs`.
