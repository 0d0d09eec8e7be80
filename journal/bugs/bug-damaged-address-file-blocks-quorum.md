# A damaged address file left the cluster without a quorum

Found by the simulation, with a random seed. A voter's disk was emptied, all three nodes lost power before the new node had
registered, and one byte of its `catalog/address` was inverted. The other two voters then waited for good.

**Cause.** A new node answers for the voter whose disk it replaced only if its directory joined at that address. With the
record damaged it withheld that answer until it had registered, and registering needs the quorum that waited for the answer.

**Fix.** The address is part of `catalog/identity`, in format version 2, so no node has an id and has lost its address. A
node with a damaged identity does not start, and its emptied directory answers for the voter.

**Rejected on paper.** Counting a damaged record as a match: a member at a reused address could then answer for a voter,
which [lost commits](bug-old-disk-and-reused-address-lose-commits.md). A second copy of the file only makes the wait rarer.

**Cost.** Earlier releases refuse the identity of a node that has registered with this one.

**Test.** `an_emptied_voter_with_damaged_files_answers_for_its_predecessor_after_a_power_loss` in the simulation.
