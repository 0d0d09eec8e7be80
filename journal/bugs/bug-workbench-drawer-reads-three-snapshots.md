# A list of users, its timelines and its audience read three snapshots

- **Found by:** An independent model test of the workbench.
- **Symptom:** After a late event, "34 users" saved 31, and a timeline contradicted the list. Searching again for the open
  user kept the old snapshot.
- **Cause:** Only the list named the snapshot of the result. Setting the URL to its current value opens nothing.
- **Fix:** Timelines and audiences name it too, and say when it has expired. Further queries about a result use its resolved
  range, so that a relative one does not move. A search always opens the page.
- **Tests:** `crates/workbench/tests/test_snapshots.py`: `test_the_drawer_ignores_late_events_until_its_snapshot_expires`,
  `test_searching_for_the_open_user_reads_the_newest_snapshot`.
