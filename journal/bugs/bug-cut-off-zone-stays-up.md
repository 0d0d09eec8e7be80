# A zone without outbound connections was declared down one node at a time

**Found by** a tester, on 24 and 66 local nodes.

**How it showed.** After 70 s, 4 to 6 of its 22 nodes were down. Queries and loads of the other zones failed meanwhile.

**Cause.** Its nodes accepted each other's heartbeats, and so passed the leader's probes. Only a voter, which has no other parent, failed. The leader then made the next node of that zone a voter.

**Fix.** A suspect outside the leader's zone passes its probe only if it can call a voter of another zone. Passing the age of the last delivery down the tree was rejected: a long election would make every node
leave its parent.

**Test.** `test_zone_without_outbound_connections_is_declared_down`.
