# Events of release 0.2.0 that are moved to a new dataset, as the manual advises, are duplicated by a reload of their file

Found by an independent model test of the fixes of release 0.4.0.

**Result:** every command exits with 0, and the new dataset has each event twice, with 0.333333 and 0.3333333333.

**Cause:** the new dataset has exact identities and rounded values, and the reload check has no reading for a rounded decimal.

**Fix:** a Parquet or Arrow export records the [rounded ranges](bug-seventh-decimal-merges-events.md) of its dataset, and a `load` that creates a
dataset gives them to it. If they are not known yet, `load` finds them in the files. A dataset can therefore take ranges while it has
an open load. The manual no longer advises the move, since new events are exact in place. Making the rounded value a second reading
instead would refuse distinct events such as 0.000012 and 0.0000121 in every dataset.

Only files that all record the same ranges pass them on: the ranges of one dataset could merge the numbered rows of another's backup.

**Cost:** such a move no longer makes the old time ranges exact.

**Still open** (`rounded_events_moved_as_text_duplicate_on_reload`): CSV and NDJSON have no place for the ranges, and a dataset that
has had a write cannot take them. Python, S3 loads and `load-add` could read them, but do not yet.

**Tests:** `the_backup_of_an_earlier_release_still_recognises_its_rounded_rows`, and `moved_rounded_events_duplicate_on_reload`.
