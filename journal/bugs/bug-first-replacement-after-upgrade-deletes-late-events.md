# The first replacement after an upgrade deleted late events

**Found by** an independent model test of the [rounded ranges](bug-seventh-decimal-merges-events.md).

**Showed:** of 20 live events that were acknowledged after `load --replace-from` had started, 3 or 4 were deleted.

**Cause:** the request that begins a load waited for the scan of the dataset, and only then fixed the replaced snapshot. The same request had a
second wait: for events of release 0.2.0, it found their latest timestamp with a query of the last commit, which takes as long as the lag.

**Fix:** that request only starts the scan, and the commit has both waits, before its seal. Replicas number the rows of a load only once it is
sealed. An uncommitted load counts as one of an earlier release only if no scan was started before it. `load`, `load-begin` and Python all
use this request.

**Cost:** the client's reload check compares six places everywhere until the scan ends, as release 0.3.0 did.

**Tests:** `first_replacement_after_upgrade_deletes_late_events` and `only_a_load_that_precedes_the_scan_is_of_an_earlier_release`. The script's
first version had rows with ids, which the [faster scan](bug-rounded-range-scan-stalls-writes.md) skips, so it passed without this fix. With rows
that have none, it lost 4 events. No script shows the second wait.

**Regression.** The slices of Python and HTTP loads then met the 5 s limit of live batches, and a scan of over 35 s failed the load
(`python_load_fails_during_range_scan`). Slices now do not wait at all: replicas renumber the rows of a load, so the numbers in a slice
never depended on the ranges. That also serves HTTP loaders and the Python client of 0.3.0, which a wait in the client would not.

**Failed attempt** (6ee8f1a, undone). Every slice waited for the scan. A test of that found two worse faults: the waiting slices held the upload budget,
so other datasets' feeds got 429 (`waiting_slices_refuse_live_batches`), and every Python load timed out (`python_slice_times_out_during_range_scan`).
