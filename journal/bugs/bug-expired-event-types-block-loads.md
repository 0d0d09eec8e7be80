# Expired event types counted against the limit

**Found by** an independent model test of earlier leads.

**How it showed.** With 900 new types a month and an expiry of the earlier ones, the twelfth load got 413 beside 900 stored types.

**Cause.** Only a deletion of selected events cleared the recorded types.

**Fix.** When a write would exceed the limit and the dataset has had a deletion, the replicas are asked which types still have a visible row, and the others are removed. Clearing all types at each expiry or replacement would have let a column of ids add 10,000 types a night.

**Cost.** The first such write after each deletion waits for that search.

**Test.** `test_expired_event_types_block_loads.py`.
