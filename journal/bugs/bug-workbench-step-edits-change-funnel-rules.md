# Editing steps changed the rules of a funnel

- **Found by:** An independent model test of the workbench.
- **Symptom:** Removing one of two held steps left "Step 1 to Step 1", which drops events without the property. Moving a step
  between held ones gave an error that no control explained. A breakdown at step 1 stayed when that step moved, a double
  click removed two steps, and a held computed property without values gave 0% with no warning.
- **Cause:** Renumbering accepted any set of held steps and skipped the default `breakdown_step`. The second click landed on
  the next button. The query behind the warning lacked `computed` and `any`.
- **Fix:** A held value goes, with a message, unless its steps remain several and consecutive. The default step is renumbered
  too. Icon buttons ignore the second click of a double click.
- **Tests:** `crates/workbench/tests/test_controls.py`: `test_a_held_value_goes_…`,
  `test_the_breakdown_follows_the_first_step`, `test_a_double_click_removes_one_step`,
  `test_a_held_computed_property_without_values_is_named`.
