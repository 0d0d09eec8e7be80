# Three limits of new writes could make a restore fail

**Found by** comparing what a backup can hold with each request of a restore.

| Limit | How a backup reached it | Fix |
|---|---|---|
| 2,000 aliases | The dataset had that many, and a rename whose alias was removed. Repeating the rename added one more. | The aliases follow the renames, and a removed alias is removed right after its rename. |
| 1,000,000 parts of a load | 1.2 trillion events with `--file-events 1000000`. | Consecutive parts of the backup share one part of the load. A limit in `backup` would not have helped the existing backups. |
| An hour without a request to a load | The load of events begins before the tables, reports and dashboards are restored. | The restore renews it every 20 s. |

**Tests.** `operations/test_restore_large_definition.py` reproduces the first. `crates/backup/src/restore_parts.rs` checks the grouping, but no
test restores a million files. `operations/test_backup_of_slow_tables.py` checks the renewal, without waiting for an hour.
