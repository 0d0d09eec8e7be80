# Events of release 0.2.0 that are moved to a new dataset, as the manual advises, are duplicated by a reload of their file

Found by an independent model test of the fixes of release 0.4.0.

**Result:** every command exits with 0, and the new dataset has each event twice, with 0.333333 and 0.3333333333.

**Cause:** the new dataset has exact identities and rounded values, and the reload check has no reading for a rounded decimal.

**Open.** A Parquet export could carry the [rounded time ranges](bug-seventh-decimal-merges-events.md) of its dataset to the one that `load`
creates. That was written but never run, since those ranges are unfinished, and it would not cover text formats. Making the rounded value a second reading would refuse distinct events such as 0.000012 and
0.0000121 in every dataset, so the export and the new dataset need a mark of their origin. Since the reload check compares at the
dataset's precision, it no longer catches such a row that has a second reading in another column.

**Test:** `checks/regressions/cluster/moved_rounded_events_duplicate_on_reload.py`, which is expected to fail.
