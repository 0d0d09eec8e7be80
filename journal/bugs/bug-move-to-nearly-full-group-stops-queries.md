# Removing nodes took a nearly full replica group out of service

**Found by** an independent model test of nearly full disks. One group had 30 MiB free, and the removal of the other three nodes was
requested. Each node of that group went out of service with "cannot be copied", and every query failed.

**Cause.** The leader started a move if the target had twice its size free, but the target also requires its reserve of 64 MiB.

**Fix and cost.** Those of [the same bug after adding nodes](bug-new-nodes-take-full-group-out-of-service.md): a node that has only its
reserve free receives no partition, so the removal waits for space.

**Unexplained.** Before that fix and [a revert](bug-small-batches-fill-nearly-full-group.md), about half of the attempts of
`small_batches_fill_nearly_full_group` had the same error without any removal. What started those copies is not established.
That script fails if they stop a query.

**Test.** `move_to_nearly_full_group_stops_queries`.
