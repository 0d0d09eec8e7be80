# A cut-off node served a revoked link

Found by an independent model test of tables and access. It served the report for as long as it was cut off.

**Cause.** As for [tokens](bug-known-23-cut-off-node-accepts-revoked-token.md).

**Fix.** Links pass the same check of the node's contact with the catalog.

**Test.** `checks/regressions/access/known_22_cut_off_node_serves_revoked_link.py`.
