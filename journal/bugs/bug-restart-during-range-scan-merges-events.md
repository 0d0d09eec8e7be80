# A restart during the scan for rounded ranges widened them

**Found by** an independent model test of upgrades. A node restarted 90 s into the scan. The ranges then covered the live feed of those
90 s, so two late events of that time that differ in the seventh decimal place counted once, as in release 0.3.0.

**Cause.** Nothing retained the snapshot of the upgrade across a restart, and `list_scan_sequences` fell back to a later one.

**Fix.** Stores retain the sequence in the catalog's record of the scan, like that of a pin. Within an epoch, `BeginRangeScan` commits a gap, as a
replacement does, so that this sequence is a snapshot.

**Cost.** Replaced files stay on disk until the scan ends, and a purge can wait for it.

**Limit.** The deadline of an erasure comes first. The snapshot is released when a pin would be: 12 hours after a later deletion, or 24 hours after an
earlier one whose files it retains. A replica that starts its scan after that reads a later snapshot.

**Test.** `restart_during_range_scan_merges_events`.

**Open.** `purge_deadline_widens_rounded_ranges` shows the limit, and is expected to fail.
