# After a lossy override, one answer mixed two histories

**Found by** an independent model test of the core.

**How it showed.** For up to 10 s, a lost batch of 1,000 events counted as 764 to 973.

**Cause.** A scan named only a sequence. A node that had not heard of the override coordinated a query at a lost snapshot, and the others scanned the new commit of that sequence.

**Fix.** A round and a page of an export name the coordinator's last override. A replica refuses them unless its own is the same, before and after it waits for the snapshot.

**Cost.** Nodes that have not heard of an override fail their queries, and an export that runs across one fails. Messages have 8 more bytes.

**Test.** `faults/test_answers_after_override.py`.
