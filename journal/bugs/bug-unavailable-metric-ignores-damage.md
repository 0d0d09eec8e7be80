# `userseq_unavailable_partitions` was 0 while every replica of a partition was damaged

Found by an independent model test of the operator's tools. Queries fail, and `status` shows the partition, but its alert never fires.

**Cause.** The metric counts the replicas whose node is up. A scrape contacts no other node, so it knows only of its own damage.

**Fix.** A node counts its own report, and asks the other replicas of each partition that it is rebuilding. A healthy node still contacts nobody, and the alert takes the maximum over
all nodes. Publishing the leader's count was not built: it needs a command, and stops without a quorum.

**Test.** `checks/regressions/operations/test_unavailable_metric.py`, on one node and on three.
