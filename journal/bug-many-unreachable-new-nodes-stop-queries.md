# A cluster moves partitions to new nodes that it cannot connect to, if more than 16 of them join

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the new nodes receive partitions, whose reachable replicas are deleted. Every query through the old nodes then fails
with `partition_unavailable`.

**Cause:** above MAX_OWN_SUSPECT_COUNT targets, `find_failed_nodes` (crates/catalog/src/leader/failure_detector.rs) delegates
the probes to the leader's children, and omits the share of a child that does not answer. The new nodes are such children.
`probe_targets` (targets.rs) takes every target that is not listed as failed for reachable.

**Open.** No fix has been attempted.

**Test:** `checks/regressions/availability/many_unreachable_new_nodes_stop_queries.py`, which is expected to fail.
