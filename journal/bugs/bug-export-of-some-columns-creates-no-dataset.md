# An export with `--columns` could not be loaded under a new name

Found by an independent model test of the operator's tools. The error named a property that the file lacked.

**Cause.** The file has all parse settings of its dataset, and the reader dropped only the aliases of absent columns.

**Fix.** It drops all their settings, so existing exports load too.

**Test.** `checks/regressions/input/test_export_columns_settings.py`.
