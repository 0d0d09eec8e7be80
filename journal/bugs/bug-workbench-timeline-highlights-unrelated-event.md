# A timeline highlighted an event that was not behind the number

- **Found by:** An independent model test of the workbench.
- **Symptom:** It highlighted a purchase that another campaign earned, or a click from before a relative range.
- **Cause:** The highlight was the first start event since the period began, whatever the group, the end of the period or a
  relative `from`.
- **Fix:** The candidates are limited to the group, the period and the resolved range. The first is highlighted only if the
  analysis always counts it, or if it is the only one.
- **Tests:** `crates/workbench/tests/test_snapshots.py`: `test_a_timeline_highlights_the_event_behind_the_number_or_none`.
