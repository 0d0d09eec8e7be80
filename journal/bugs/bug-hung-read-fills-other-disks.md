# A node whose reads hung filled the other nodes' disks

**Found by** an independent model test of [the fix for hung writes](bug-hung-disk-fills-other-disks.md).

**How it showed.** One follower blocked in `pread` under a live feed. It stayed up and held the log floor until every batch got 429.
A single `fdatasync` that never returned did the same.

**Cause.** The disk counted no reads. And an operation that hung went unnoticed while others of its kind returned, as reads from the
page cache do.

**Fix.** The disk counts every operation, in two generations, which shows a single one that has run for a minute. A transfer of over
32 MiB, such as the sync of a large run, has six minutes. The node then leaves service, and its restart waits for that operation.

**Failed attempt.** Without that wait the node restarted within seconds, hung again, and was never down for the repair delay.

**Not chosen.** Six minutes for every single operation: with the repair delay, that outlasts the disks of the script. A limit in the
leader on a replica that makes no progress: it cannot tell a hung disk from a long copy or load.

**Cost.** Two atomic updates per read. A disk so overloaded that a small operation takes a minute now restarts its node.
If the operation never returns, an operator must restart it. The log still grows for the limit and the repair delay.

**Tests.** `hung_read_fills_other_disks`, `one_hung_sync_fills_other_disks` and
`a_disk_hangs_only_if_an_operation_does_not_return_while_the_cluster_commits`.
