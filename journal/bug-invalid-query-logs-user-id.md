# The audit log kept the user ids of invalid queries

Found by a model's reading of the code, and reproduced on a node: `{"type": "timeline", "user": "ana"}` was logged whole.

**Cause.** Only the top-level `user_id` was removed, which is the one place where a valid query names a user.

**Fix.** The text is logged only if it parses, or once it has succeeded.

**Cost.** Each query is parsed once more.

**Not changed.** A report that is saved with `is_unchecked` keeps such an invalid text. Refusing it would fail the restore of a
backup that has one.

**Test.** `a_revoked_token_is_refused_by_every_node_and_after_a_restart` in `crates/userseq/tests/commands/security.rs`.
