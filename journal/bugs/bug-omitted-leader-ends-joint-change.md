# A leader removed itself, and no voter could be elected

Found by the simulation (seed 189), not on real processes. An election during a joint change of the voters chose one that the new set
omitted. It appended the final membership, and both new voters were killed before they had synced it. Commits never resumed.

**Cause.** The new voters still had the joint membership, and needed a vote from an omitted one. A restarted voter does not take part while
the newest membership in any log omits it, committed or not. The rule that a leader hands over before its removal was not applied to
a change that it inherited.

**Fix.** Such a leader transfers the leadership to a new voter that has caught up. It costs one more election in that case.

**Tests.** `only_a_new_voter_ends_a_joint_membership`, and that seed, which failed without the fix.
