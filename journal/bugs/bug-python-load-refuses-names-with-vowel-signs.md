# Python refused names with vowel signs

Found by an independent model test of the fix of [spreadsheet names](bug-python-load-keeps-spreadsheet-names.md).

**Cause.** Python split Hindi, Tamil and Thai names at their vowel signs and the node did not, so the load got 400.

**Fix.** That fix was undone.

**Test.** The script.
