# Retention in a partition without an offset went unreported

Found by an independent model test of connectors.

**How it showed.** A partition was empty at the first run, and then got 100 messages that retention deleted. The next run
exited with 0.

**Cause.** A partition got an offset only with its first committed message, and one without an offset began at the oldest
message.

**Fix.** The first position is committed before any message is read. The source also records the partition count of its
first run, and a partition above it begins at 0.

**Not chosen.** Beginning every partition without an offset at 0 would report a false loss for each partition that was
empty when an earlier release read it.

**Cost.** A few empty commits at the first run. A loss that precedes the first run of this release in such a partition
stays unknown.

**Test.** `retention_is_a_loss_in_a_partition_that_was_empty_or_missing` and
`retention_is_a_loss_after_an_invalid_first_message` in `crates/userseq/tests/commands/consume/faults.rs`.
