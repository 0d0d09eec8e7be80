# The SQL page drew false trends and lost text

Found by a model that used the workbench as a new user would. `GROUP BY week` was drawn in hash order, two of ten series were dropped without a word, 19-digit ids sorted as doubles, `SET` "succeeded" without an effect, and an edited statement downloaded the old rows. Tab deleted selected text for good, and Run overwrote the previous history entry.

**Cause.** The page kept no link between a result and its statement. `setRangeText` bypasses the browser's undo. The `change` event, which precedes a click on Run, replaced the current entry.

**Fix.** The chart orders times and numbers, and a note names what it omits. A result belongs to its text. Edits only add history entries, a draft outlasts the page, and completion inserts the quoted name through `insertText`.

**Test.** `test_sql_results.py` and `test_sql_editor.py` in `crates/workbench/tests`.
