# Loads failed while a cluster grew from one node

**Found by** an independent model test of the operator's tools.

**How it showed.** After two nodes had joined a single one, every bulk load failed with "too few of its replicas are up" until
the last partition had begun to move.

**Cause.** From the second member on, a commit needs two copies, and it counted only stores that had prepared the load. A partition
whose move is still queued has one store.

**Fix.** The commit has the future replicas of such a partition copy the staged rows, and counts them beside the one prepared
replica. They keep the rows until the log floor passes the load, which takes two replicas. Accepting one copy would have been
simpler, but breaks the guarantee for a load that was staged before the nodes joined.

**Cost.** One more request to each new node for each poll of a commit, only while a partition has a single replica.

**Test.** `a_load_commits_on_three_disks_before_the_partitions_of_a_single_node_have_moved` in `crates/cluster/tests/data_plane/membership.rs`.
