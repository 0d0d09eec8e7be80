# A location with only directories counted as empty

Found by an independent model test of the operator's tools. `backup` wrote into it.

**Cause.** The listing omitted directories.

**Fix.** It has them, except `lost+found`.

**Test.** `a_backup_has_every_commit_that_was_acknowledged_before_it` in `crates/userseq/tests/commands/restore.rs`, and
the script.
