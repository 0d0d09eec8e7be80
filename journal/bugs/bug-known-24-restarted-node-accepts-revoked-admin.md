# A restarted node ran an override for a revoked token

Found by an independent model test of tables and access. A node that had restarted alone accepted a revoked token for
`override-quorum` and `/metrics`.

**Cause.** Those routes must work without the catalog, and a restarted node's copy of the state is empty.

**Fix.** A node stores the revoked names that it has seen in a file. That is not enough for the override, since the node
may have been down at the revocation. So without the catalog the override needs a token named after the node's boot id,
which only a holder of the secret can have made since the start.

A token with a short lifetime was considered as the proof, and rejected: a leaked token has one at its end, and it
trusts a clock.

**Cost.** On a secured cluster an override takes one more command, which needs the secret.

**Test.** `a_node_without_the_catalog_accepts_no_token_that_may_be_revoked` in
`crates/userseq/tests/commands/security.rs`.
