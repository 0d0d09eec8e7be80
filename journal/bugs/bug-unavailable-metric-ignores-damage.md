# `userseq_unavailable_partitions` is 0 while every replica of a partition is damaged (open)

Found by an independent model test of the operator's tools. Queries fail, and `status` shows the partition, but its alert never fires.

**Cause.** The metric counts the replicas whose node is up. A scrape contacts no other node, so it knows only of its own damage.

**Not attempted yet.** The leader has every node's report, and could publish the count.

**Test.** `checks/regressions/operations/test_unavailable_metric.py`, expected to fail.
