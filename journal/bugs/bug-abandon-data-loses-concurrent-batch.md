# `abandon-data` gave up a batch that was acknowledged during the command

**Found by** an independent model's reading of the code, and reproduced in a cluster test.

**Cause.** A replica without a store reported `LostCommits::All` if the log had no events for it. That covers every commit before the
record of the loss, including one that follows the report.

**Fix.** It always reports the interval up to the log floor, as it did when the log had events. `All` remains for earlier records.

**Cost.** The status names that interval, and the command aborts the dataset's open replacements, as for any lost interval.

**Test.** `a_batch_that_is_acknowledged_during_the_command_is_not_lost` in `crates/cluster/tests/data_plane/abandonment.rs`.
