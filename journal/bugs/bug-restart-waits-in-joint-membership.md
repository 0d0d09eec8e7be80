# A process restart waited while the replacement of a dead voter was uncommitted

**Found by** seed 8104 of the random simulation at 67f52fd. It is not reproduced on real processes.

**How it showed.** Voter D of {L, V, D} died, and V's process was killed just before leader L appended the joint membership with
{L, V, N}. After its restart V waited for D, so nothing committed. No data was lost.

**Cause.** V needed three of those four voters to confirm its lineage. N confirms none until it knows that its promotion is committed,
which needs V.

**Fix.** A majority of both the old and the new voters also confirms a lineage. That is Raft's own quorum, so it intersects every quorum
that could have committed a later membership. A voter's status carries both sets in place of the promoted ids. A majority of the old
voters alone was rejected on paper: the new ones can end the change without it.

**Test.** `a_process_restarts_while_the_replacement_of_a_dead_voter_is_uncommitted` in the simulation fails on all six seeds without the fix.
