# The reload check refused a replacement

**Found by** an independent model test. A load that replaced a misread day was refused as a duplication.

**Cause.** The check counted events that the commit deletes.

**Fix.** The lookup leaves out the range that its load replaces. See [the reload
check](bug-known-13-reload-sample-misses-old-rows.md).

**Cost.** None.

**Test.** `every_path_finds_one_old_row_and_a_replacement_corrects_it`.
