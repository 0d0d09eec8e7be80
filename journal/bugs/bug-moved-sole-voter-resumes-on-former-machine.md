# The former directory of a moved sole voter replaced the cluster's history

Found by an independent model test of the recovery fixes. A cluster of one moved to another machine and grew to three nodes. The
directory on the first machine, which had not rebooted, then started at once and reissued a sequence. In three runs of six its
history replaced the cluster's, and acknowledged events vanished.

**Cause.** A sole voter resumed on its restart record alone, which proves only that no copy ran on the same machine. It neither
awaited its join list nor saved the position by which [the earlier fix](bug-known-15-sole-voter-copy-serves-old-data.md) detects
a diverged history. Reading that check showed two more gaps: a member that is no voter could register with the copy and follow
it without naming its voters, and any membership that the copy appended, as for a new address, disabled the check.

**Fix.**
- A sole voter awaits its learners and join list, and saves its position, at every restart.
- It keeps the earliest position until it has another voter. A later membership with another voter is then foreign, even if the
  copy's own is in a higher term. The verdict is saved in `catalog/raft/diverged`. A quorum override voids the position.
- Proposals, reads, polls for changes and announcements of voters all pass the check before they are answered.

**Limit.** A directory with a matching record and no seed to await skips the 3 s wait for a leader's call, which would delay every
restart of every single node. It can acknowledge writes until its first contact. A copy that gains voters of its own before any
contact has [another fix](bug-grown-copy-of-sole-voter-mixes-histories.md).

**Cost.** The process of a cluster of one waits while a learner or half of its join list is silent. A copy from the time as sole
voter must be emptied by hand if the node had restarted in that time, now also if only its process had. Proposals and polls carry
the membership; the effect on speed was not measured.

**Tests.** The two `former_directory_of_a_moved_sole_voter_*` tests in `crates/catalog/tests/cluster/recovery.rs`.
