# A view silently lost a column that it read through `*`

**Found by** an independent model's test of recent fixes.

**How it showed.** After a table's column was renamed, `ORDER BY 2` sorted by the next one, and `DISTINCT *` had fewer rows.

**Cause.** The binding of a view omitted a missing column unless the text had its name.

**Fix.** The column keeps its position, and the view fails [if its rows depend on it](bug-unrelated-wildcard-fails-view.md).

**Test.** `test_view_does_not_lose_column_silently`.
