# Date fields sent other bounds than they showed

- **Found by:** An independent model test of the workbench.
- **Symptom:** A date typed into Before was included. November 31 stayed on screen and removed the bound. Since in a user
  filter made Until unbounded while it read "as the query", and Until excluded its date.
- **Cause:** The text input had the one-day shift of the date input. A date input reports an invalid date as empty, and
  `Date.parse` accepts November 31. A user filter with one bound of its own has no other.
- **Fix:** Only Through and Until shift. An invalid date is sent as a bound that the server refuses, which marks the field;
  the input is also read on blur, since one invalid text replacing another fires no `change`. The first bound of a filter
  copies the other from the query, and an empty one then reads "no limit".
- **Tests:** `crates/workbench/tests/test_controls.py`: `test_before_excludes_its_date`,
  `test_an_impossible_date_is_an_error_on_its_field`, `test_the_range_of_a_user_filter_is_the_one_on_screen`.
