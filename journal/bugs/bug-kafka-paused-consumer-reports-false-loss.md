# A paused consumer reported a false loss

**Found by** an independent model test of the clients and connectors. It exited over deleted messages that its standby had
committed.

**Cause.** The reader compared the oldest offset with its own, outdated position.

**Fix.** After an error of its reader, a worker reads the stored offsets, and resumes there if they have changed.

**Test.** The script, and `messages_that_a_standby_committed_before_their_deletion_are_no_loss` in
`crates/userseq/tests/commands/consume/faults.rs`.
