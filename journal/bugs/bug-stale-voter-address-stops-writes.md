# A node kept calling a voter's former address

Found by an independent model test of disks and clocks. After the leader had moved, a healthy node without a vote refused every write.

**Cause.** The address from which a voter had last called overrode the committed membership for the rest of the boot, and a
voter that moves tells only the other voters.

**Fix.** Calls that fail alternate between the two addresses, and the one that answers is kept.

**Rejected on paper.** Dropping the entry when the catalog changes: voters that have all moved need it while they replay older memberships.

**Cost.** One failed call after such a move.

**Test.** `node_reaches_a_leader_that_has_moved_since_it_last_called` in `crates/catalog/tests/cluster/recovery.rs`.
