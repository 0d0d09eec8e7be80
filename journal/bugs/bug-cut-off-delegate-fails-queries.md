# A node that could not open connections failed the queries of healthy nodes

**Found by** a tester, on 24 and 66 local nodes.

**How it showed.** Until the node was declared down, 4 of 23 queries on the other nodes got `partition_unavailable`, naming three healthy replicas. A node that was cut off in both directions failed none.

**Cause.** A delegate reported every failure of its own calls as final, as if its view of the network were everybody's. Restarts of the query chose the same delegate.

**Fix.** A delegate that finds a partition unavailable has failed like any node, so its alternates and then the caller try. A query of a partition that is really lost now asks one subtree up to four times.

**Test.** `test_queries_continue_beside_node_without_outbound_connections`.
