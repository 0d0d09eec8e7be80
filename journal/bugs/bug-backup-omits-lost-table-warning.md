# A backup saved a partial table silently

Found by an independent model test of the operator's tools. After `abandon-data` gave up rows of a table, the restored
dataset answered from the rest without a warning.

**Cause.** Only queries looked up the losses of a table's storage.

**Fix.** A table's summary has a warning, which `table list`, `table export`, `backup` and `restore` print. The restore
leaves that table out, so its queries fail as they did in the source. Its rows stay in the backup's files.

Failing the backup was rejected: it would stop the backup of all events just after a disaster. `restore` also warns if
the source had lost events, but the restored dataset's answers carry no such warning.

**Test.** `a_table_that_has_lost_rows_is_not_restored_as_complete` in `crates/userseq/tests/commands/restore.rs`.
