# The request differed from the JSON tab and the saved report

- **Found by:** An independent model test of the workbench.
- **Symptom:** A saved attribution downloaded other campaigns than its page. A pasted `rank_by` or `flows` was overridden.
  Saved paths could not be downloaded, and the 413 advised fewer breakdowns. Hidden `half_life` and `rank_by` fields failed
  the query.
- **Cause:** The page added `rank_by` and `flows` to each request from its display choices, which only the workbench reads. A
  flat result refuses to be cut by a default limit. One remedy served every 413.
- **Fix:** The choices edit the query, and the page sets `rank_by`, `flows` and the `limit` of paths in the query itself.
  Older links are converted when opened, and a cut report without `rank_by` asks to be saved again. A parameter goes with its
  model, and each request brings its own remedy.
- **Tests:** `crates/workbench/tests/test_controls.py`: `test_a_saved_attribution_downloads_the_groups_of_its_page`,
  `test_the_request_is_the_pasted_text`, `test_no_hidden_field_fails_an_attribution`; `test_marks.py`:
  `test_cut_results_are_marked_in_their_files`.
