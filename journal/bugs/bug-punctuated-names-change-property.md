# Names with punctuation went to other properties

**Found by** an independent model test of 2bd5e1a, which caused it.

**How it showed.** A reload after an upgrade doubled the events of a dataset with `cost` and `cost ($)`. With `Store #` and `Store`, or
beside `Cost ($)` and `Cost (€)`, `03` became 3.

**Cause.** `find_property` had a new precedence, and inference still matched names by their snake case.

**Fix.** The whole commit is undone. Its check of parts with only text was not at fault.

**Tests.** `punctuated_column_changes_property_after_upgrade` and `punctuated_column_is_omitted_from_inference`.
