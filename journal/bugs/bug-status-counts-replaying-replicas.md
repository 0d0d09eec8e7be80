# The status counted replicas that were still replaying the log

Found by an independent model test of the operator's tools. The documented rolling restart failed queries.

**Cause.** A replica was current if it had reached the log floor, which a lagging replica itself holds.

**Fix.** It must have applied the snapshot that was published when the status was requested. Publication needs only a
majority, so a node that is behind is polled again for up to one epoch. The metric applies the same rule to the node's own
replicas.

**Cost.** While a replica lags, the status and that node's metrics take up to a second longer.

**Test.** `a_replica_that_lacks_the_published_snapshot_is_not_current`.
