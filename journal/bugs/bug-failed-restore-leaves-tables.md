# A restore kept the tables of a failed one

Found by an independent model test of the operator's tools. The dataset had Sunday's events with Monday's audience and
report.

**Cause.** Tables and reports are committed before the events, and nothing checked for others.

**Fix.** A restore refuses a dataset with a table or a report that its backup lacks.

**Test.** `a_failed_restore_does_not_let_the_next_one_mix_with_other_content` in
`crates/userseq/tests/commands/restore.rs`.
