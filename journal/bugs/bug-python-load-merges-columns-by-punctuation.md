# Python loaded two columns into one property

Found by an independent model test of the fix of [spreadsheet names](bug-python-load-keeps-spreadsheet-names.md).

**Cause.** Snake case drops punctuation, so `Cost (€)` and an earlier `Cost ($)` both became `cost`, and its sum added them.

**Fix.** That fix was undone.

**Test.** The script.
