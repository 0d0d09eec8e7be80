# `load --dry-run` failed without a quorum

**Found by** an independent model test of the fixes of release 0.4.0.

**Cause.** It read the schema like a load, which must not use a stale one and so requires a quorum.

**Fix.** A dry run writes nothing, so without a quorum it takes the node's own schema, as a query does.

**Cost.** On a node that is cut off, it may report a column as unknown that was added since.

**Test.** `checks/regressions/cluster/dry_run_requires_quorum.py`.
