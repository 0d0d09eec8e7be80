# A backup lacked the views of constants that its views read

**Found by** an independent model test of the operator's tools.

**How it showed.** The restored view failed with `table not found`, without an earlier warning.

**Cause.** Only views that read the dataset were listed.

**Fix.** The list also has the views without a dataset that those read, at any depth.

**Test.** `test_view_keeps_columns_and_constants_through_changes_and_restore`.
