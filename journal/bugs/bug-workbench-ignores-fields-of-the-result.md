# Pages ignored parts of a result or a dataset

Found by a model that used the workbench as a new user would. An attribution's CSV lacked the conversions without a touch. A query with a property's earlier name had the wrong operators, and its drawer marked the wrong event. Standalone tables showed `_row_number` and `_is_date:day`. `{"type": "funnel"}` showed a JavaScript error.

**Cause.** The CSV read only `rows`, types were looked up without `renames`, and the stored columns of a table were taken for the user's.

**Fix.** The CSV has the records of the flat result. Every lookup of a property goes through `getCurrentName`. An export can omit the metadata; cutting it in the browser would have changed which names of the header are quoted, and so how the file reads back.

**Test.** `test_defaults.py` and `test_uploads.py` in `crates/workbench/tests`.
