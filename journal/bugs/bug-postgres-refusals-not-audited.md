# Refusals over the PostgreSQL protocol were not audited

**Found by** an independent model test of SQL.

**How it showed.** A revoked token and a forbidden `DROP VIEW` left no record.

**Cause.** Only the HTTP middleware wrote them.

**Fix.** Every error of a connection passes one place, which writes those that HTTP would answer with 401 or 403.

**Test.** `test_postgres_audit.py`.
