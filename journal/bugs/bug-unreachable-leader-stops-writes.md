# A leader that accepted no connections stopped all writes

Found by an independent model test of a recorded history. With the leader's port closed and its own connections working, it
stayed the leader and every write on the other nodes failed.

**Cause.** Raft uses only the connections that the leader opens. Commands and reports use those that are opened to it.

**Fix.** A leader that has had no heartbeats from a majority of the voters for three failure timeouts hands over to a voter
that has caught up.

**Cost.** Writes wait for about 8 s. An overload that delays most voters' heartbeats for 6 s also changes the leader.

**Test.** `a_leader_that_accepts_no_connections_hands_over_and_evicts_nobody` in the simulation. Its network could block only
requests and responses together, which also stops Raft, so it gained `block_connections`.
