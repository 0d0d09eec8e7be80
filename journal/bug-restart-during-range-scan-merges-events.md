# A restart during the scan for rounded ranges widens them

Open. **Found by** an independent model test of upgrades. A node restarted 90 s into the scan. The ranges then covered the live feed of those
90 s, so two late events of that time that differ in the seventh decimal place counted once, as in release 0.3.0.

**Cause.** Nothing retains the snapshot of the upgrade across a restart, and `list_scan_sequences` falls back to a later one. No fix was tried;
the scan could pin that snapshot.

**Test.** `restart_during_range_scan_merges_events` is expected to fail.
