# `cluster init` on an emptied node founded a second cluster

Found by an independent model test of earlier leads. With the other nodes down, a repeated `cluster init` on an emptied node
succeeded. The new cluster acknowledged a load on one copy, and counted 100 events of 200.

**Cause.** A node of the join list that did not answer counted as one without a cluster.

**Fix.** A node founds a cluster only if every node of its join list answers that it has none. Otherwise the request fails with
`no_quorum`, which clients retry, and names the silent nodes.

**Cost.** The nodes on the founder's list must run by the time of `cluster init`. A first node whose peers start later has exactly
the inputs of the emptied node, so it must start without them in `--join`.

**Test.** `a_node_with_an_empty_disk_founds_no_cluster_while_its_join_list_is_silent` in the simulation.
