# Events of release 0.2.0 that are moved to a new dataset, as the manual advises, are duplicated by a reload of their file

Found by an independent model test of the fixes of release 0.4.0.

**Result:** every command exits with 0, and the new dataset has each event twice, with 0.333333 and 0.3333333333.

**Cause:** the new dataset has exact identities and rounded values, and the reload check has no reading for a rounded decimal.

**Fix:** a Parquet or Arrow export records the [rounded ranges](bug-seventh-decimal-merges-events.md) of its dataset, and a `load` that creates a
dataset gives them to it. If they are not known yet, `load` finds them in the files. A dataset can therefore take ranges while it has
an open load. The manual no longer advises the move, since new events are exact in place. Making the rounded value a second reading
instead would refuse distinct events such as 0.000012 and 0.0000121 in every dataset.

Files that record different ranges [pass on their union](bug-export-across-first-write-loses-rounded-ranges.md), also to a dataset that is
declared and has had no write.

**Cost:** such a move no longer makes the old time ranges exact.

**No fix exists for CSV and NDJSON** (`rounded_events_moved_as_text_duplicate_on_reload`). Let dataset A have a 1.0000001 that 0.2.0
stored as 1, and dataset B a true 1. Their text exports have the same bytes, so the datasets loaded from them are equal. A later row with
1.0000001 must add nothing to the copy of A, and one event to the copy of B. Only other bytes could tell them apart, but neither format
has metadata. A further column or line would reach every program that reads exports, and the files that releases have exported lack it.

**Still open:** a dataset that has had a write cannot take ranges, since its runs are sorted and numbered by all places. For S3 loads
nothing was built.

**Python** passes on the ranges in an Arrow table's metadata (`python_load_of_export_loses_rounded_ranges`). That metadata survives appended rows, so it
does so only if no number has over six places. It does not find the ranges of an export that lacks them, such as one of 0.3.0.

**Failed attempt for `load-add`.** Each part offered its ranges, as `load` does, and the reload added nothing. But an earlier part had the
distinct clicks 0.0000121 and 0.0000122, which the ranges then covered, and a later load of the second replaced the first. A part does not
see the others, and a lost event is worse than a doubled one. A sound fix must record in the catalog which parts have such rows.

**Tests:** `the_backup_of_an_earlier_release_still_recognises_its_rounded_rows`, and `moved_rounded_events_duplicate_on_reload`.
