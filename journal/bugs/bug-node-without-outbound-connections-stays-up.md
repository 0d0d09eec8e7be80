# A node that could open no connections stayed up

Found by an independent model test of earlier leads. The node applied no commit, but the status was clean and the log was never truncated.

**Cause and fix.** Its missing heartbeats made it a suspect, and each probe cleared it. A probe now also
[asks whether the node's reports arrive](bug-one-way-cut-of-follower-stalls-visibility.md).

**Test.** `a_node_that_can_open_no_connections_is_declared_down` in the simulation.
