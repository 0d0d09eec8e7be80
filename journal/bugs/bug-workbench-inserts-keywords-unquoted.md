# The SQL page inserted four keywords without quotes

Found by a tester. A click on the column `exists`, `interval`, `top` or `trim` gave a statement that failed.

**Cause.** The list of reserved words was PostgreSQL's, and the parser reserves more.

**Fix.** It has these four, which are all that failed among the parser's keywords in a select list and a `WHERE`.

**Test.** `crates/workbench/tests/test_sql_editor.py`.
