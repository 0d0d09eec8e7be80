# SQL had no column `is_member`

**Found by** a tester.

**How it showed.** `buyers.is_member` failed, although native queries have it.

**Cause.** The column is derived, not stored.

**Fix.** It is rewritten to a test for the row. A stored constant would be null after an outer join, and would change every `*`.

**Test.** `sql/test_is_member_in_sql.py`.
