# Backward paths, first steps and cohorts were shown as final

Found by a model that used the workbench as a new user would. Backward paths over a range that includes today had `is_complete=true`.

**Cause.** The marks asked only whether a counted user can go further, and not whether the range can gain users. `docs/queries.md` defined `open` for forward paths alone, so the engine and the reference agreed.

**Fix.** The definition changed, in both: a backward path has a window of 0, so it is `open` while `to` is after `complete_until`. Every client thus gets the mark. The page marks a funnel's first step and a cohort's size by the same rule.

**Test.** `test_numbers_that_new_users_can_raise_are_marked` in `crates/workbench/tests/test_defaults.py`.
