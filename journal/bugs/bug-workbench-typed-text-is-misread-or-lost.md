# Typed text was misread or lost

- **Found by:** An independent model test of the workbench.
- **Symptom:** "14 days", corrected to "14", was 14 seconds. The bounds "100,200,300" were one number. Unchecking the time to
  convert lost its bounds. Back with half-typed text changed the URL. Unapplied JSON was lost with the page, CSV gave the
  previous query, and a pasted query was offered to replace the open report.
- **Cause:** The last letter of any text counted as a unit, and commas as thousands separators. An input fires `change` when
  the next page removes it. The text of the JSON tab was not part of the draft.
- **Fix:** A unit must follow a number, and may be a word. Commas separate increasing bounds, and the field shows how it was
  read. The checkbox restores its list. A closed page ignores edits. Unapplied text is kept, marks the result as stale and
  disables CSV, and applying it drops the name.
- **Tests:** `crates/workbench/tests/test_controls.py`: `test_a_word_in_a_duration_…`, `test_commas_separate_bounds`,
  `test_custom_bounds_…`, `test_going_back_discards_half_typed_text`, `test_unapplied_text_…`, `test_a_pasted_query_…`.
