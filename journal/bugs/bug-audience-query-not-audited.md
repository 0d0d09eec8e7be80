# The query of an audience was not audited

Found by an independent model test of tables and access. Only the path of the request was logged.

**Cause.** Saving an audience does not go through the handler of queries.

**Fix.** Both call one function that logs the text.

**Test.** `a_revoked_token_is_refused_by_every_node_and_after_a_restart` in `crates/userseq/tests/commands/security.rs`.
