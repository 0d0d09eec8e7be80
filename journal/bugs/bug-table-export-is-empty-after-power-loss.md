# An exported table was empty after a power loss

Found by an independent model test of disks and clocks. The file had its final name and no bytes.

**Cause.** It was renamed without a sync.

**Fix.** The file is synced before the rename and its directory after it. Flat results share the code.

**Test.** `checks/regressions/cluster/table_export_is_empty_after_power_loss.py`, which copies the image of a mounted
file system.
