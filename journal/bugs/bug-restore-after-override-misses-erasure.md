# After an override, `restore` accepted a backup from before an erasure

**Found by** an independent model test of the operator's tools.

**How it showed.** Snapshot 51 was restored after the erasure 3, and the erased user returned.

**Cause.** The check compared sequences whenever the cluster was the same, but an override issues sequences again.

**Fix.** The id that `last-erasure` returns, and that a backup records, includes the last override.

**Cost.** After an override, an earlier backup of a dataset with any erasure needs `--with-erased-users`.

**Test.** `deletion/test_restore_after_override.py`.
