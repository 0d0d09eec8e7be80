# A backup took the snapshot of a cut-off node

Found by an independent model test of the operator's tools. It had a user who was erased before it began. A longer cut
failed every backup with a false "pin has expired" (`backup_fails_beside_cut_off_node`).

**Cause.** A pin needed no quorum, so the node pinned its own old snapshot, and only on itself.

**Fix.** Creating a pin reads the catalog linearizably, and waits until every acknowledged commit is published.

**Cost.** An export or a backup starts up to an epoch later, and without `--snapshot` it fails while visibility is
stalled.

**Test.** `a_backup_has_every_commit_that_was_acknowledged_before_it` in `crates/userseq/tests/commands/restore.rs`, and
the script.
