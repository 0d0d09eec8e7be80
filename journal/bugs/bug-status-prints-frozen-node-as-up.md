# `userseq status` prints a frozen node as up and empty

Reproduced by a tester. Until the cluster counts the node as down, its row reads `up`, 0 events, 0 B.

**Cause.** The table ignored `is_unresponsive`.

**Fix.** Its state reads `unresponsive`, and the events and disk of any node without a report read `-`. The JSON is unchanged.

**Cost.** None.

**Test.** `checks/regressions/operations/test_status_of_frozen_node.py`.
