# A repeated erasure was skipped after a restore

Found by an independent model test of earlier leads. After a drop and a restore, an erasure with its earlier key got 200
and erased nothing.

**Cause.** The key covered the dataset's name, not its id.

**Fix.** A key that was used in an earlier dataset of the name gets 409. The proposer checks that; the command is
unchanged, since voters replay it.

The first fix added the id to the key, so that the repetition erased. A further test showed that a late copy of the
first request then erased events of the new dataset. The two requests have the same bytes, so only a refusal is right
for both.

**Test.** `an_erasure_needs_a_new_key_after_a_restore` in `crates/userseq/tests/commands/restore.rs`.
