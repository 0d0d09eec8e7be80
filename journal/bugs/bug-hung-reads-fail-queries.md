# Hung reads on one node made the queries of healthy nodes time out

**Found by** a tester, on three and nine nodes.

**How it showed.** 10 of 16 concurrent queries got 504 beside idle replicas. So did every query from the seventh on, at one in 7 s.

**Cause.** The node answered probes, so nothing failed over. A hedge needs a credit, and only completed calls earn one.

**Fix.** A scan that has taken 3 s and ten times the median is hedged without a credit. Busy replicas still refuse hedges, which bounds the extra work in an overload.

**Test.** `test_queries_continue_beside_hung_reads`.
