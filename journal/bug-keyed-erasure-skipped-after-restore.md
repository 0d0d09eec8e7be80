# A repeated erasure was skipped after a restore

Found by an independent model test of earlier leads. After a drop and a restore, an erasure with its earlier key got 200
and erased nothing.

**Cause.** The key covered the dataset's name, not its id.

**Fix.** The proposer adds the id. The command is unchanged, since voters replay it. A key that 0.3.0 stored for the
same dataset is still recognised, so a retry across the upgrade does not erase later events.

**Test.** `an_erasure_is_repeated_with_its_key_after_a_restore` in `crates/userseq/tests/commands/restore.rs`.
