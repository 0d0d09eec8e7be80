# `consume --until-end` exited with 0 on SIGTERM

Found by an independent model test of leads.

**How it showed.** A job that was stopped after its first commit reported success.

**Cause.** A signal counted as success with or without `--until-end`.

**Fix.** With `--until-end` a signal is an error. Two other ways to exit early with 0 are closed: such a run no longer
leaves an added partition to a competing consumer, and a partition of `--partitions` that disappears is an error.

**Test.** `a_signal_before_the_end_is_an_error` in `crates/userseq/tests/commands/consume/faults.rs`.
