# A load was acknowledged with two copies

**Found by** an independent model test of recorded histories.

**How it showed.** With one of six nodes down, half of the users of a load were on two nodes, although a third could stand in.

**Cause.** Slices went only to their partition's own nodes.

**Fix.** A range with fewer than three copies goes to stand-ins, chosen by failure domain as for the log. Replicas already
fetched from every member.

**Cost.** While a replica is down, each slice takes a second round of writes.

**Test.** `a_node_stands_in_for_a_replica_that_is_down` in `crates/cluster/tests/data_plane/loads.rs`.
