# A keyed `PUT` of a table that release 0.3.0 committed is applied again after the upgrade

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the repeat gets a new sequence, and replaces any rows that were put since.

**Cause:** 0.3.0 did not read the `Idempotency-Key` of that request. `put_table` began its load with a random key, so the same repeat
was applied again without an upgrade too.

**No fix exists.** Nothing that 0.3.0 stored depends on the key. The repeat is therefore indistinguishable from a new request that
puts the earlier rows back, which must be applied.

**Test:** `checks/regressions/cluster/legacy_table_put_is_applied_again.py`, which is expected to fail.
