# A node with an old catalog state stored late rows that repeated a file

**Found by** two independent model tests, of the write history and of the clients.

**How it showed.** Right after a file without ids had replaced a day, a late batch with ids reached a node that had not seen the commit. Its events counted twice, with no warning.

**Cause.** The entry node decided from its own state that the history already had the batch's hours, and skipped the only command that made the replicas compare values.

**Fix.** The command that commits a segment checks its rows and records their hours (`catalog/src/state/live_rows.rs`). The entry node decides nothing.

**Cost.** Each segment's command carries its hours to the voters; [the identity journal](../event-identity.md#the-write-history-changes-with-the-rows) has the size.

**Test.** `test_stale_write_history.py`, `test_late_batch_on_stale_node.py`.
