# An export that spanned the first write after an upgrade lost the rounded ranges

**Found by** an independent model test of the [rounded ranges](bug-seventh-decimal-merges-events.md).

**Showed:** 40 events of release 0.2.0 were exported in four parts while a load committed. After a load of the export into a new dataset,
their original file doubled them. A backup was right, since it takes the ranges once, in its plan.

**Cause:** the first parts recorded that the ranges were unknown, and the later ones the ranges. `load` took none from files that disagreed.

**Fix:** `load` takes the union, and finds unknown ranges in the rows of their file. It takes none only if the union would round a row that
its own file compares to all places, since that could merge numbered rows. An export therefore also keeps its ranges beside other files, and
in a dataset that was declared and has had no write.

**Cost:** `load` opens each file once more. Beside an export with ranges, a file that lacks some of them is read twice. A failed load
[left the ranges](bug-aborted-export-load-leaves-rounded-ranges.md) in a declared dataset.

**Tests:** `export_across_first_write_loses_rounded_ranges`, and `the_backup_of_an_earlier_release_still_recognises_its_rounded_rows`.
