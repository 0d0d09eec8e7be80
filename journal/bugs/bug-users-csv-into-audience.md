# An audience from a CSV result missed users

**Found by** an independent model test of public reports. Ids that start with `+`, `-`, `@` or `=` were no members.

**Cause.** The import kept the `'` that escapes a formula.

**Fix.** The reader of tables removes it from a quoted field, unless the whole header is quoted or the file has the
columns of events. The workbench no longer quotes plain names, so its downloads qualify.

**Cost.** An unquoted `'+1555` keeps its apostrophe, as in events. So does a result that a spreadsheet has saved again
without quotes.

**Test.** `escaped_ids_read_back_from_an_audience_and_a_flat_result`.
