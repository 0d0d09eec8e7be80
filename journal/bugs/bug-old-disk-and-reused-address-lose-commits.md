# An old disk and a reused address lost commits

Found by an independent model test of disks and clocks. One voter restarted with an old disk, and a lagging voter at the
address of the third. They elected a leader without the third, and 100 acknowledged events vanished from a healthy cluster.

**Cause.** A restarted voter must hear from every other voter, but any answer at a voter's address counted as that voter's.
The rule was meant for an emptied disk, whose former node id never answers again.

**Fix.** An answer counts for the node id that it carries. Another id stands in for a voter only if it is no voter itself
and its directory joined or last registered at that address, which `catalog/identity` records.

**Failed attempt.** The first version also excluded the voter's own successor. A random seed of the simulation stopped the
replacement of an emptied voter halfway, in a joint membership that listed both, and a restarted voter then waited for good.

**Rejected on paper.** Refusing only the answers of other voters: a member without a vote has the same effect, and the
membership does not list it. Accepting no other id: a power loss that empties one disk would need an operator.

**Limit.** An empty directory at a voter's address is the loss of that voter's disk. Together with an old copy elsewhere
that is two lost disks, which no node can detect.

**Cost.** One synced write when a node joins or moves.

**Tests.** `another_member_at_the_address_of_a_voter_does_not_answer_for_it` in `crates/catalog/tests/cluster/recovery.rs`,
and `a_voter_with_an_old_disk_waits_for_a_voter_whose_address_another_has_taken` in the simulation.
