# A restore replaced a table or a report of the same name

**Found by** an independent model test of the fixes to restore.

**Cause.** To let an interrupted restore resume, the check of the destination accepted every name that the backup has.

**Fix.** A table must have the backup's definition and row count, and a committed load under this backup's key. A report must have
the same query and view. Anything else is refused before the dataset changes.

**Cost.** The key is kept for a day, so a later attempt to resume must drop the dataset first. An item that is created while the
restore runs is not protected.

**Test.** `a_restore_replaces_no_table_or_report_of_the_same_name` in `crates/userseq/tests/commands/restore.rs`.
