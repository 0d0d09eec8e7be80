# A failed load of an export left its rounded ranges

**Found by** an independent model test of [ranges in exports](bug-export-across-first-write-loses-rounded-ranges.md). After the failed load
into a declared dataset, two live events that differed in the seventh decimal place counted once.

**Cause.** `load` sets the ranges before its upload, and an abort removed them only with a dataset that the load had created.

**Fix.** If a dataset has had no commit of events, the abort or expiry of its last load removes the ranges. `restore` sets them again once
its own load is open. No release has ranges, so a released Raft log replays as before.

**Not chosen.** Giving no ranges to a declared dataset. A reload then doubles the rounded events, without any fault.

**Open** (`first_write_keeps_ranges_of_failed_load`). The ranges stay if another write commits before that abort, since its rows were compared with them.
Removing them at that write would take them from every load that succeeds beside a feed.

**Failed attempt.** The abort of the last load removed the ranges although live batches had committed. The script passed. But a batch of the two clicks that
committed before the abort, and was sent again after it, gave 3 events instead of 2, since its stored rows were numbered under the ranges. A sound removal
needs a scan for such rows while writes are held back. That was not built.

**Tests.** `aborted_export_load_leaves_rounded_ranges` and `the_abort_of_the_last_load_removes_the_ranges_of_a_dataset_without_a_commit`.
