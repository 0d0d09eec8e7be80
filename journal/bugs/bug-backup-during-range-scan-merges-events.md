# A backup during the scan for rounded ranges was restored with wider ones

**Found by** an independent model test of upgrades. The restored ranges covered the new release's feed, so two late events that differ in
the seventh decimal place counted once.

**Cause.** The backup recorded no ranges, and the restore derived them from all rows.

**Fix.** A dataset's JSON has `is_scanning_ranges` during the scan. `backup` and `export` pin their snapshot, and wait for the scan's end.

**Cost.** Both commands pause for the rest of the scan, once after an upgrade.

**Limit.** The wait ends after an hour, so that a stalled scan prevents no backup. An export over HTTP does not wait. Such a copy still gets
its ranges from all rows; no fix was tried for that.

**Tests.** `backup_during_range_scan_merges_events`, and the expected failure `http_export_during_range_scan_merges_events`.
