# A resumed restore succeeded without the backup's table

**Found by** an independent model test of the operator's tools.

**How it showed.** A restore failed after it had stored a table. That table was dropped, or put again with equal columns and as many
rows. The repeated command exited with 0, and queries got 400 or the other table's values.

**Cause.** A commit under the table's load key counted as proof that the dataset still had that content.

**Fix.** The list of tables names the commit that put each. A resumed restore refuses a table of another commit, and [puts again](bug-refused-restore-keeps-erased-user.md) a table that
is missing although its commit is visible. Reports were already compared by content, and are put again.

**Limit.** A restore takes no lock, so a table that is changed while the command runs keeps that later change.

**Cost.** One more field in the reply of `GET D/tables`.

**Test.** The script `resumed_restore_omits_dropped_table`.
