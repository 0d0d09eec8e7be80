# The audit log kept the user ids of invalid queries

Found by a model's reading of the code, and reproduced on a node: `{"type": "timeline", "user": "ana"}` was logged whole.

**Cause.** Only the top-level `user_id` was removed, which is the one place where a valid query names a user.

**Fix.** The text is logged only if it parses, or once it has succeeded.

**Cost.** Each query is parsed once more.

**Reports.** One that was saved with `is_unchecked` kept a `user_id` too. Refusing it would fail the restore of a backup that has
one, so the value is emptied, and the query stays invalid. Test: `an_unchecked_report_stores_no_user_id_and_stays_invalid`.

**Test.** `a_revoked_token_is_refused_by_every_node_and_after_a_restart` in `crates/userseq/tests/commands/security.rs`.
