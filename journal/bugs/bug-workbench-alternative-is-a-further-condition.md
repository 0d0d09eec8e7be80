# An alternative narrowed its step

- **Found by:** An independent model test of the workbench.
- **Symptom:** "click or page_view" counted nobody, or only clicks.
- **Cause:** The builder put `any` beside `event`, and a matcher requires both.
- **Fix:** Adding the first alternative moves the event types and conditions into `any`, and removing the second last moves
  them back. A pasted matcher that has both reads "and either".
- **Tests:** `crates/workbench/tests/test_controls.py`: `test_an_alternative_widens_its_step`.
