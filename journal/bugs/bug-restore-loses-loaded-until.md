# After a restore, live rows doubled the events from before an upgrade

**Found by** an independent model test of the operator's tools.

**How it showed.** An upgraded dataset dropped live rows that repeated its old events where only one side had an `event_id`. Its restored copy stored them again.

**Cause.** The time before which replicas compare such rows was in no backup.

**Fix.** The write history of a backup has that time. It is raised to the end of the hours that the saved history lacks, which covers older backups. A first version took the deleted part of an hour for such rows.

**Cost.** None.

**Test.** `test_restore_upgraded_dataset.py`, `test_restore_after_partial_hour.py`.
