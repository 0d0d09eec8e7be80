# Events that differ only after the sixth decimal place were merged

**Found by** the project's own notes on [decimal places](decimal-places.md#identity), and reproduced by an independent model test.

**Showed:** two live batches with the costs 0.0000121 and 0.0000124, of one user in one second and without ids, were both
acknowledged. The dataset had one event.

**Cause:** identity rounded decimals to six places, so that a file which 0.2.0 had stored rounded could be loaded again. The
reference engine had been changed to agree.

**Fix:** a dataset has an `IdentityPrecision`. One that this release creates is exact. Replicas take it from the catalog when
they build a run, and the run's format version records it (4 for exact), so merges, searches for copies and queries need no
catalog. The entry node and `ingest` number identical rows with it. The reference engine is exact again. A backup records the
precision, version 1 implies six places, and `restore` gives it to the new dataset; that is the only change of a precision, and
is refused once the dataset has had a write.

## Datasets of earlier releases

For the rows that 0.2.0 stored, no fix exists. A stored 0.000012 and an arriving 0.0000124 are either a reloaded row or two
events, with the same bytes in both cases, and a reload must add nothing. Nothing records which release wrote a row. These
ways to cover at least later rows were worked through first:

| Option | Why not |
|---|---|
| Exact for all, with the reload check refusing a rounded twin | A true 0.000012 beside 0.0000124 would refuse a whole live batch, and each batch with computed floats would wait for a lookup. |
| Exact from the time of the upgrade on, by event time | Stored events dated later than that (wrong client clocks) would double on a reload. Starting after the newest stored event instead, one event of 2099 disables the fix. |
| Match the k-th copy of exact values, whatever its stored number | `_occurrence` 1 may arrive before 0. It would be stored as the first copy, and its resend would add a second. |
| A mark on each new row | 0.3.0 numbered 0.0000121 and 0.0000124 of one commit 0 and 1. A reload numbers both 0, so it needs a one-to-one assignment to unmarked rows across runs and batches. |

The second was built, with ranges in place of one cutoff. A cutoff would not even have helped the sample backup, which has an event
of 2099. The copies of one event share a type and a timestamp, so the precision can depend on those two without changing the
order of any stored run. `RoundedRanges` cover, by hash of the type, the timestamps of the rows that have a decimal and no id.
Elsewhere a dataset is exact, and one without such rows becomes wholly exact. Runs store the ranges after their footer.

- **Upgrade.** A dataset is provisional, and rounded, until one replica of each partition has been scanned. Only a load, `ingest`
  and a batch that has both a row without an id and a seventh place wait for that. Other rows have the same identity either way.
- **Restore.** A backup has the ranges. If it lacks them, `restore` reads its events once more to find them.
- **Open loads.** No snapshot shows the rows of a load that a release has staged, so then the ranges cover everything. Refusing
  writes until that load ends was the first design; but a refused commit stays sealed for an hour, and would have blocked all loads.

**Still open:** a late event inside a range (`seventh_decimal_merges_late_events_of_earlier_release`). Sixteen ranges keep the
widest gaps, so many events of wrong clocks can also cover the present. Closing that needs a mark on each stored row, which was not built.

**A failed attempt** without such marks was built and run. Release 0.2.0 stored no seventh place, so two rows that both have one were compared
exactly, after their rounded values and occurrence numbers. That keeps the order of stored runs, and the script passed. But rows must still be
numbered by six places, to match those of 0.3.0. A feed numbered 0.0000121 and 0.0000124 both 0, and the nightly file with both rows numbered them
0 and 1, which left three events. Without the change that file restores the right count of two, so the attempt was dropped.

**Cost:** run format 4, and up to 10 KB of ranges in each run. The first write that waits for the scan gets 503 while a partition is
unavailable.
In a new dataset, a feed and a nightly file that print one float with six and with more places now have
different events; before, they matched by chance of rounding. After an upgrade, the promise check sends id-less rows with
only six places, since the reference engine no longer rounds.

**Tests:** `storage/tests/store/identity_precision.rs`, `userseq/tests/commands/precision.rs`, `catalog/src/state/precision.rs`,
`model/src/precision.rs`, and the scripts `seventh_decimal_merges_events`, `seventh_decimal_merges_events_of_earlier_release` and
`upgraded_dataset_keeps_seventh_decimal`. `decimals-0.2.0.tar.gz` is a backup that release 0.2.0 wrote; the older sample has only
integers, so it gets no ranges.

Independent model tests of the fix found that the ranges [covered the live feed](bug-seventh-decimal-merges-events-after-upgrade.md), and
that [the scan stalled writes](bug-rounded-range-scan-stalls-writes.md).
