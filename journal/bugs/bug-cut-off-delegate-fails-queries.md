# A node that could not open connections failed the queries of healthy nodes

**Found by** a tester, on 24 and 66 local nodes.

**How it showed.** Until the node was declared down, 4 of 23 queries on the other nodes got `partition_unavailable`, naming three healthy replicas. A node that was cut off in both directions failed none.

**Cause.** A delegate reported every failure of its own calls as final, as if its view of the network were everybody's. Restarts of the query chose the same delegate.

**Fix.** A delegate that finds a partition unavailable, and cannot call most of its nodes, has failed like any node. Its alternates and then the caller try. Our first fix lacked the second condition. A tester
showed that a partition that was really lost then took 20 s to report instead of 6, under the name of a healthy range.

**Test.** `test_queries_continue_beside_node_without_outbound_connections` and `test_query_names_lost_partition_within_ten_seconds`.
