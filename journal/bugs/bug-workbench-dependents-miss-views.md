# The list of dependents missed views

Found by a tester. Drop and Delete did not name a view with a comment before its source or between the arguments of `report`, with a name of three parts, a cast or dollar quotes.

**Cause.** The patterns expected only white space, a schema and single quotes.

**Fix.** Comments and dollar quotes are normalized first, and the patterns allow a catalog and casts. It remains a search of the text.

**Test.** `crates/workbench/tests/test_dependents.py`.
