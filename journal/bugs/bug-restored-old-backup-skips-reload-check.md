# A restored dataset skipped the reload check

**Found by** an independent model test of the operator's tools. After a restore of a backup of 0.2.0, a file sent over
HTTP doubled its events.

**Cause.** A node checked only datasets that were created before its own upgrade.

**Fix.** It checks every dataset. See [the reload check](bug-known-13-reload-sample-misses-old-rows.md).

**Cost.** That of the reload check.

**Test.** `every_path_finds_one_old_row_and_a_replacement_corrects_it`.
