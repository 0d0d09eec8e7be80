# A backup had to start again if a table was replaced

**Found by** a model review of pins. The export of a table of a pinned snapshot got 404 once that table was replaced or dropped.

**Cause.** `drop_unused_tables` ignored pins.

**Fix.** It keeps a content that a recorded pin's snapshot has. No release recorded pins, so old Raft logs replay as before. A
replaced content has no deletion record until it is dropped, so the limit on renewals would not have applied to it: the catalog stores
a deadline of 12 hours for each. Such contents do not count toward the 200 tables, or a backup could fail a refresh of many audiences.

**Cost.** An export or a backup delays the purge of a replaced table, as it does that of other deletions. An independent model test of the fix
noted that `purge-status` then stays pending for later erasures in any dataset, since it covers every deletion up to its sequence.

**Remains.** The export of one table pins only the memory of its replicas, so it fails once that content is dropped
(`table_export_does_not_keep_replaced_table`, expected to fail). No fix was tried.

**Tests.** `pin_does_not_keep_replaced_table` and `a_pin_keeps_a_dropped_table_for_twelve_hours`.
