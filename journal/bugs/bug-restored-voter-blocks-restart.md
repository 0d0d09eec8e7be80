# Voters waited for the successor of a voter whose disk had been restored

**Found by** the simulation, once in 1,400 runs.

**How it showed.** A voter's disk was emptied, and restored from an old copy while the empty directory was being made a voter. After a
restart, every voter waited for that address until `override-quorum`.

**Cause.** The joint membership lists both directories at one address. `has_answered` let no established voter answer for another.

**Fix.** A voter also answers for one that votes only in an unfinished change, if the membership has both at the address where it last
registered. A voter that has moved to another's address still does not. The successor then counts as the lost disk.

**Test.** `restored_voter_answers_for_its_successor_in_a_joint_membership` in `crates/catalog/tests/cluster/recovery.rs`. Its first version
stopped a voter before the joint membership was appended, and passed without the fix.
