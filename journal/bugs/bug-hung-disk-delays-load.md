# One hung disk delayed a load by minutes

Found by an independent model test of a recorded history. A load of 100 events took 151 s while the syncs of one node of three hung.

**Cause.** Each slice waited for every node that was up, for as long as 120 s. The commit then waited 30 s for the same node.

**Fix.** Once most nodes have synced a slice, the others get three times as long as those took, and at least 5 s, or 1 s if their last
call failed. A relay applies the same rule to its nodes. An abandoned node counts as failed, so another stands in, the minimum of copies
is checked as before, and the node fetches the slice later. Abandoned writes are now frequent, so their queue is bounded and a write keeps
its disk slot until its job ends. The script then took 39 s, with the start of its cluster.

**Cost.** The commit still waits 30 s for the node, and each slice 1 to 5 s. Where no node can stand in, a node that is four times slower
than the majority leaves a slice with two copies until it has fetched it.

**Tests.** `a_load_does_not_wait_for_a_replica_that_never_acknowledges`, and the script `hung_disk_delays_load`.
