# A cut-off node accepted a revoked token

Found by an independent model test of tables and access. It answered queries for as long as it was cut off.

**Cause.** It checked its copy of the catalog, whatever its age.

**Fix.** The copy advances in every epoch. If it has not for 15 s, a request needs a linearizable read, and gets 503
without one. Deletions and an admin's changes always need that read.

A periodic read on every node was rejected, since all nodes would then call the leader.

**Cost.** A secured cluster without a quorum stops answering queries after 15 s; before, it answered at its last
snapshot. No rule can give both: a node cannot tell a lost quorum from being cut off. Destructive requests take one more
round trip.

**Test.** `a_node_without_the_catalog_accepts_no_token_that_may_be_revoked` in
`crates/userseq/tests/commands/security.rs`.
