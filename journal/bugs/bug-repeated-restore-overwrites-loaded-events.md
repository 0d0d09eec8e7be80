# A repeated restore overwrote later events

Found by an independent model test of the operator's tools. After a restore had staged a part and failed, its repetition
replaced the values of a load in between.

**Cause.** One staged part turned off the refusal of a dataset with events. The count also read one node's snapshot,
which a cut-off node has stale.

**Fix.** An uncommitted restore always refuses a dataset with events, and counts them in a snapshot that has every
acknowledged commit.

A load that commits while the restore runs is still replaced where identities are equal, as by any later load.

**Test.** `a_failed_restore_does_not_let_the_next_one_mix_with_other_content` in
`crates/userseq/tests/commands/restore.rs`.
