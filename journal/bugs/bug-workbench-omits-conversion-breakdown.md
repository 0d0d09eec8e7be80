# The workbench's CSV had shifted columns with `conversion_breakdown`

Found by a model that used it as a new user would. Tables repeated rows, the builder hid the field, and the drawer marked the wrong event.

**Cause.** All of them took `breakdown` for the whole of a row's group.

**Fix.** A result has one list of its group's columns, named as in a flat result. The builder shows the field.

**Test.** `test_a_breakdown_of_conversions_has_its_column_and_its_control` in `crates/workbench/tests/test_focus.py`.
