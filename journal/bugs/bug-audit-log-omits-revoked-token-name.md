# The audit log omitted the names of revoked tokens

Found by an independent model test of tables and access. Their requests were logged like those without a token.

**Cause.** The name was recorded only if the whole check passed.

**Fix.** The signature is verified first, and the name recorded before expiry and revocation are checked.

**Test.** `a_revoked_token_is_refused_by_every_node_and_after_a_restart` in `crates/userseq/tests/commands/security.rs`.
