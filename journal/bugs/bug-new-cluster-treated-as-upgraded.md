# A new cluster was treated as an upgraded one

Found by an independent model test of recorded histories. With a time to live set before the first load,
`complete_until` passed its bound, and fell after an erasure.

**Cause.** A cluster counted as new only if its first commit had a timestamp. Otherwise its first datasets were taken
for those of release 0.2.0.

**Fix.** The leader of a cluster without commits records that at once. Deciding it when a command is applied would
misjudge the replayed log of an old release. Datasets that 0.3.0 has marked keep the mark.

**Cost.** One catalog entry.

**Test.** `a_first_commit_without_a_timestamp_does_not_make_a_new_cluster_an_upgraded_one` in
`crates/catalog/tests/cluster/commits.rs`.
