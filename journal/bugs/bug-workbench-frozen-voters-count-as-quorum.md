# The Cluster page counted frozen voters as a quorum

Found by a tester. For some seconds after two of three voters were frozen, it showed "Writes Accepted, 3 of 3 voters up" beside "Nodes up 1 of 3".

**Cause.** That tile ignored `is_unresponsive`.

**Fix.** It counts the voters that answer.

**Test.** `crates/workbench/tests/test_cluster_faults.py`.
