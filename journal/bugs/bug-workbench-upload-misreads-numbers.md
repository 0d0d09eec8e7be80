# An uploaded table became text, or 1.2, without a warning

Found by a model that used the workbench as a new user would. One `tbd` or `$1,200.50` made a column text, `1.200` beside semicolons became 1.2, and an ambiguous date got the advice to pass a flag.

**Cause.** `PUT D/tables/NAME` discarded the notes of the inference, and took no parse options. A table inherits its dataset's decimal point, of which the command line did not warn either.

**Fix.** The response has the notes, among them a new one on the inherited point. The request and the dialog take the separator and the date order, and the advice names those controls.

**Test.** `crates/workbench/tests/test_uploads.py`.
