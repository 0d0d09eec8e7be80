# Stale, cut and future numbers had no mark

- **Found by:** An independent model test of the workbench.
- **Symptom:** Switching the dataset kept the old numbers under the new name. The CSV of a cut result had no mark, that of
  paths no direction, and retention had zeros for periods that had not begun. A wide total ran under the next tile, and a
  refunded campaign was worth -0.00000000000000355.
- **Cause:** A page was replaced only once the next was ready. The CSV builders had fewer marks than the screen. A global
  `min-width: 0` let a tile shrink below its number, and periods were summed as doubles.
- **Fix:** Navigation shows a loading state at once. Files have `is_truncated`, `is_complete` and `direction`, and blanks for
  future periods. A total sets the width of its tile, and credit is summed in decimal.
- **Tests:** `crates/workbench/tests/test_marks.py`: `test_cut_results_are_marked_in_their_files` and the tests after it.
