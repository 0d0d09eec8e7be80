# A live batch during a restore makes the dataset lose the backup's scheme of ids (open)

**Found by** an independent model test of the operator's tools.

**How it shows.** One batch without ids commits before the restore does. A batch of the backup that is sent again, with `N/A` in a widened property or with the ids of 0.5.0, then counts twice.

**Cause.** `restore_id_scheme` keeps the dataset's scheme once it has a generated id, since the other would change the ids of those rows.

**Why it is open.** Either scheme doubles the repeats of one side. Refusing the commit was weighed: every backup of 0.5.0 has another scheme, so a recovery beside a running feed would fail at its end,
and could be repeated only by dropping the acknowledged live events. The scheme would have to be set when the restore creates the dataset. The docs now tell every writer to wait.

**Test.** `identity/test_feed_during_restore.py`.
