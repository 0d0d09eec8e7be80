# The restart of a full replica let in batches that blocked a deletion

**Found by** an independent model test of nearly full disks.

**How it showed.** Two replicas of a partition had 30 MiB free, so batches got 429. While one of them was down, batches were accepted
that neither had room to apply. A later deletion was acknowledged and never became visible.

**Cause.** `find_full_partition` counted every replica that was down as writable.

**Fix.** A node's last report of a shortage holds while it is down, and expires 15 s after its return unless it is repeated.

**Cost.** If space was freed during the outage, batches can be refused for those 15 s.

**Limit.** A restart lost the reports, so [nodes now store and repeat them](bug-restarted-node-forgets-full-replica.md).

**Tests.** `restart_of_full_replica_blocks_deletion` and `a_full_replica_counts_as_full_while_it_is_down`.
