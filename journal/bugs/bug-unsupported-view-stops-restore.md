# A view with syntax that is no longer supported stopped the restore of its dataset

**Found by** reading the callers of the parser, before `WITH ORDINALITY` was refused.

**How it showed.** 0.5.0 stores a view with `'a'::text[]`, which is now an error. A backup that held it could not be restored. No release has the bug.

**Cause.** A restore parses each definition to check that it is one `CREATE VIEW`, and parsing included the translation to DataFusion's dialect, with its refusals.

**Fix.** Only planning translates a statement. Such a view is restored, and fails when it is read, as it does after an upgrade.

**Test.** `sql/test_ignored_clauses.py`.
