# The repeat of a batch that release 0.3.0 committed gets 400 after the upgrade, if an `unknown` property has only `NA`

Found by an independent model test of the fixes of release 0.4.0.

**Result:** 400, which says that nothing was committed, although the events are stored.

**Cause:** `NA` is now an error in an `unknown` property, in the first parse and in each one of `find_first_reply`
(crates/server/src/http/events/repeats.rs), so the key is never looked up.

**Open.** No fix has been attempted.

**Test:** `checks/regressions/cluster/repeated_batch_with_na_fails_after_upgrade.py`, which is expected to fail.
