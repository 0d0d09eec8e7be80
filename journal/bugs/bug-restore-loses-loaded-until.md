# After a restore, live rows doubled the events from before an upgrade

**Found by** an independent model test of the operator's tools.

**How it showed.** An upgraded dataset dropped live rows that repeated its old events where only one side had an `event_id`. Its restored copy stored them again.

**Cause.** The time before which replicas compare such rows was in no backup.

**Fix.** The write history of a backup has that time. For an older backup, it is the end of the rows that the saved history lacks.

**Cost.** None.

**Test.** `test_restore_upgraded_dataset.py`.
