# An override dropped the commits of a voter with a read-only or full disk

Found by a tester.

**How it showed.** Of three voters, one was dead, one lagged, and the disk of the third accepted no writes. The override continued from the lagging log, and an acknowledged batch was gone.

**Cause.** A voter that failed to become the sole one had closed its log, and reported none to the repeated override; 0.5.0 has that too. A voter that was known to be read-only counted as unreachable.

**Fix.** A voter whose write fails during an override keeps reporting its log, as read-only. If such a log is the most advanced, the survivor appends its suffix together with the new membership.
If the survivor's log is no prefix of it, the override fails and names the node. It never truncates, since the survivor's checkpoint may include the entries.

**Tests.** `checks/regressions/faults/test_override_beside_read_only_voter.py`, and the tests of overrides in `crates/catalog/tests/cluster/read_only.rs`.
