# A list of users to erase silently skipped two spellings

Found by an independent model test of the clients and connectors. `erase --users-file` succeeded and erased nobody for
`101.0`, which the load had read as `101`, and for an id after a second byte order mark.

**Cause.** The list was checked only for padding, quotes and separators.

**Fix.** Both are refused, by the load's own test for floats. Either may also be an id as it stands, so neither is respelled.

**Test.** `nothing_is_deleted_without_confirmation_or_beyond_the_request` in `crates/userseq/tests/commands/deletion.rs`.
