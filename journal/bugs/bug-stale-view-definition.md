# Another node read the old definition of a replaced view

**Found by** an independent model's reading of the code.

**How it showed.** The statement after an acknowledged `CREATE OR REPLACE VIEW` returned the old rows.

**Cause.** A statement used its node's copy of the catalog, and the change has no sequence to wait for.

**Fix.** A statement that uses a view or a report confirms it with a linearizable read, and is planned again if it has changed.

**Cost.** One round trip to the leader for such a statement. Without a quorum it waits 2 s, and then answers with a warning.

**Test.** `test_stale_view_definition.py`.
