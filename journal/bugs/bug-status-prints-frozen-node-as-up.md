# `userseq status` prints a frozen node as up and empty

Reproduced by a tester. Until the cluster counts the node as down, its row reads `up`, 0 events, 0 B.

**Cause.** The table ignores `is_unresponsive`.

**Fix.** Open. `--format json` has the field.

**Test.** `checks/regressions/operations/test_status_of_frozen_node.py`.
