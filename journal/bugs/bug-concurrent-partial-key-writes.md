# With a key and `append`, a write that raced with a load doubled its events

**Found by** an independent model test of earlier leads.

**How it showed.** A load had rows with an `event_id` and the key, and a batch or a second load had the same ids without the key. Both succeeded, 100 events became 200, and no later backup could be restored.

**Cause.** `append` switched off the catalog's check that two loads have been compared, although it does not waive the refusal of partial keys. The batch passed [between the probe and the commit](bug-replacement-doubles-late-live-rows.md).

**Fix.** With a key, a load waits for the comparison with concurrent loads also under `append`, and replicas hide such a live row when they apply the load.

**Cost.** With a key and `append`, concurrent loads of the same hours and types commit one after the other, unless all their rows have the key or all have only an `event_id`.

**Test.** `test_concurrent_partial_key_writes.py`.
