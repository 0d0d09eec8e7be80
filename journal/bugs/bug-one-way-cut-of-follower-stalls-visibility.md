# A voter that could not connect to the leader stalled visibility

Found by an independent model test of a recorded history. With one such voter among nine nodes, commits were acknowledged and
never published, and every node was `up`.

**Cause.** The voter accepted its children's reports and could not pass them on. It answered the leader's probes, so it was
never declared down and the children never moved.

**Fix.** A probe also fails if no parent has accepted the node's reports for five failure timeouts. The leader applies that rule
only after it has heard from most voters for as long, so an [unreachable leader](bug-unreachable-leader-stops-writes.md)
evicts nobody.

**Rejected on paper.** Relaying the reports through another voter would leave the node up as a log writer that cannot commit, and would
not cover a [node that opens no connections at all](bug-node-without-outbound-connections-stays-up.md).

**Cost.** Visibility stalls until the verdict, which takes at least 10 s.

**Test.** `a_voter_that_cannot_connect_to_the_leader_loses_its_children` in the simulation.
