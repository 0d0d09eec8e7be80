# A resumed restore failed after a slow list of tables

**Found by** a model's reading of the code, and reproduced with a proxy that holds the list for 80 s beside a write.

**How it showed.** The restore failed with `snapshot_expired`. It lost nothing.

**Cause.** It counted the dataset's events in the snapshot of the list.

**Fix.** It counts them in the snapshot of a second list, which selects no table.

**Cost.** One more request.

**Test.** `checks/regressions/operations/test_restore_with_slow_list.py`.
