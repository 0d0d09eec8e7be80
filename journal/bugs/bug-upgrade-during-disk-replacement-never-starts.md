# An upgrade during the replacement of a voter's disk left no quorum

Found by an independent model test of the operator's tools. All nodes ran, and two waited for the third for good. The
[fix for reused addresses](bug-old-disk-and-reused-address-lose-commits.md) had introduced this.

**Cause.** A new directory answers for a voter only if it recorded that address, which earlier releases did not do.

**Fix.** For such a directory the restarted voter consults its own log. The answer counts if the node last registered at that
address, or if the log lacks it and it has no data, like any empty directory. One that has data and is unknown proves that the
log is behind.

**Rejected on paper.** Saving the current address at the first start: a member that moves during the upgrade would answer for a voter.

**Cost.** A voter replays its log once more at its first start after the upgrade.

**Tests.** `replacement_disk_of_an_earlier_release_answers_for_its_voter` and
`moved_member_of_an_earlier_release_does_not_answer_for_a_voter` in `crates/catalog/tests/cluster/recovery.rs`.
