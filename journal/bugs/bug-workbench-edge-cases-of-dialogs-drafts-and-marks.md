# A second Enter replaced a report, a draft was lost, and marks and periods were missing

An independent model test of the workbench found all four. The tests are in `crates/workbench/tests`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A held or second Enter replaced the item that the server had just refused to replace. | Only a second click was ignored. | After a refusal, only the Replace button submits that name. Key repeats are ignored. | `test_a_held_enter_key_…` |
| Unapplied JSON was lost on leaving the page. | Rendering the builder added `events`, so the query no longer equalled its draft. | Typing updates the draft and the URL if they differ. | `test_unapplied_text_outlasts_the_page_after_…` |
| A grouped Frequency had no `*`, and some CSV files no `is_complete`. | Only tiles were marked, and the column depended on the type and the range. | The table of groups is marked, and every CSV of a result has the column. | `test_a_grouped_frequency_…` |
| Trends omitted leading empty periods for a `from` such as `20250530`. | `Date.parse` reads fewer notations than the server. | `parseInstant` reads the basic format, short times and offsets, and zones in brackets. | `test_trends_list_the_empty_periods_…` |
