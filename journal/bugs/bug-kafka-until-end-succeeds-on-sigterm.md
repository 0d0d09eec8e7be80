# `consume --until-end` exited with 0 on SIGTERM

Found by an independent model test of leads.

**How it showed.** A job that was stopped after its first commit reported success.

**Cause.** A signal counted as success with or without `--until-end`.

**Fix.** With `--until-end` a signal is an error. Two other ways to exit early with 0 are closed: such a run no longer
leaves an added partition to a competing consumer, and a partition of `--partitions` that disappears is an error.

**Test.** `a_signal_before_the_end_is_an_error` and `a_conflict_in_an_added_partition_does_not_end_a_run_early` in
`crates/userseq/tests/commands/consume/faults.rs`, and the script `kafka_until_end_ignores_removed_partition`.
