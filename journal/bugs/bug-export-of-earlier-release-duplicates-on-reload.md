# An export of an earlier release passed on no rounded ranges

**Found by** an independent model test of the [rounded ranges](bug-seventh-decimal-merges-events.md).

**Showed:** rows that 0.2.0 had rounded were exported by 0.3.0 and loaded into a new dataset. A reload of their file doubled them.

**Cause:** an export of an exact dataset had no ranges in its metadata, and neither had one of an earlier release.

**Fix:** this release always writes the ranges, even empty ones. A file that has the event order, which every release wrote, and no ranges is of
an earlier release, so `load` finds the ranges in its rows.

**Cost:** `load` reads such a file twice, and the new dataset compares six places in its time ranges, as the old one does. This includes files
that `generate` of an earlier release wrote.

**Tests:** `export_of_earlier_release_duplicates_on_reload` and `only_an_export_of_an_earlier_release_has_unknown_ranges`.
