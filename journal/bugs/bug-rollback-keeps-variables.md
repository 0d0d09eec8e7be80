# `ROLLBACK` kept the variables and views of its transaction

**Found by** an independent model test of the clients.

**How it showed.** A pool that rolls back between borrowers handed on the previous one's `timezone` or `snapshot`. After `DROP VIEW`, a failed `CREATE VIEW` and `ROLLBACK`, the view was gone.

**Cause.** `ROLLBACK` only closed cursors.

**Fix.** A session keeps its variables as they were at `BEGIN`, and `ROLLBACK` restores them.

**Still open.** A change of a view commits at once, and a savepoint restores nothing. Deferring views would need transactions in the catalog, which is a feature. Refusing them inside a transaction would break psycopg's default mode.

**Cost.** A program that sets a variable and then rolls back loses it, as in PostgreSQL.

**Test.** `sql/test_rollback.py`.
