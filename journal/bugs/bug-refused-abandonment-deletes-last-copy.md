# A refused `abandon-data` made a returning node delete the last copy

**Found by** an independent model's reading of the code, and reproduced in a cluster test and on six processes.

**How it showed.** One replica of a group was an old copy that lacked a deletion, and the other two were down. `abandon-data` refused
with "no loss is recorded". One of the two then returned with its own disk, found itself removed, and deleted the only current stores.

**Cause.** The command committed `AbandonNodes` before it asked the replicas, which it must do for their final reports. A removed node has
no replicas, so `is_superseded` was vacuously true for each of its stores.

**Fix.** The command first asks for a preview of the reports, in which the log counts as complete, and refuses before it removes a node.
It can still fail later, or be interrupted. So a removed node also keeps its stores until every partition has a replica that confirms the
published snapshot.

**Cost.** Each replica is asked and flushed twice. A removed node with stores polls all nodes while a partition is unavailable.

**Limit.** After such a late failure the cluster does not use the kept stores by itself.

**A lead that was no bug.** `open_unassigned_stores` does not call `restore_idle_intervals`. It need not: a store becomes unassigned only
in `reconcile`, which flushes each store of a lost history, and so writes its idle interval into its manifest. After a crash before
that flush, `open_stores` restores the interval. The file of intervals is rewritten only for the replicas that `reconcile` has installed.

**Tests.** `refused_abandonment_deletes_last_copy`, and `a_refusal_removes_no_node` and
`an_abandoned_node_keeps_its_stores_until_the_loss_is_recorded` in `crates/cluster/tests/data_plane/abandonment.rs`.
