# A small deletion was never purged on a nearly full disk

Found by an independent model test of the write path. Deleting 15% of the events freed nothing, and writes stayed refused.

**Cause.** Unless a rewrite dropped a fifth of a store, it needed the free space at which writes had stopped.

**Fix.** Any purge may use the upper half of the reserve. The lower half stays for the replicas' flushes.

**Cost.** Near the limit, writes get 429 until the old files of a purge are deleted.

**Test.** `a_small_deletion_is_purged_on_a_disk_that_is_below_its_reserve` in `crates/cluster/tests/data_plane/deletions.rs`.
