# An unrelated `*` failed a view once an unused column was gone

**Found by** a tester.

**How it showed.** `EXISTS (SELECT * ...)` or `WITH ids AS (...) SELECT * FROM ids` was enough. No release has it.

**Cause.** [The previous fix](bug-view-drops-column-of-wildcard.md) searched the text for any wildcard.

**Fix.** A missing column is a null with a marker in its metadata. The view fails if its plan outputs that column or does more than pass it on. Matching wildcards with their relations in the text would still have failed `WITH everything AS (SELECT * FROM plan) SELECT campaign FROM everything`. `UNION ALL` counts as a use, since it can drop the marker.

**Test.** `test_view_fails_only_if_it_depends_on_missing_column`.
