# Timeline pages repeated and skipped events

- **Found by:** An independent model test of the workbench.
- **Symptom:** After its snapshot expired under late events, paging showed 190 events twice, and backward skipped 5. Earlier
  from row 7 repeated 94 rows, and a start event among 150 ties was not on its page.
- **Cause:** Pages were addressed by offset, which holds for one snapshot, and an event was located by its timestamp alone.
- **Fix:** A page continues from its first or last event, which is located again, also among ties, if the snapshot has
  changed. Earlier ends where the page began.
- **Notes:** A pin does not help, since only exports can read a pinned snapshot. Locating an event costs two queries: once
  per expired snapshot, and on each later page of events without ids.
- **Tests:** `crates/workbench/tests/test_snapshots.py`: `test_paging_past_the_lifetime_of_a_snapshot_shows_each_event_once`,
  `test_a_timeline_opens_at_a_tied_event_and_earlier_repeats_nothing`.
