# A small batch blocked a deletion on disks that filled at once

**Found by** an independent model test of nearly full disks. Other files left 14 MiB on the replicas of one partition. The batches of
the next second, a few kilobytes, were acknowledged, and neither they nor a later deletion became visible.

**Cause.** A replica did not know the size of a step before it applied it, so it [required 16 MiB](bug-full-group-blocks-deletion.md) for any.

**Fix.** Below that margin, a replica of a full partition builds the step's runs to measure them. It applies the step if one and a half times
those and the unflushed runs fit, with 2 MiB left for manifests and the catalog. A node applies one such step at a time.

**Not chosen.** An estimate from the size of the slices passed the tests, but is no bound: their text is compressed, and that of a small run is not.

**Cost.** On such a disk, each step is built twice.

**Remaining.** A batch of that second that does not fit still waits for space, and so does a deletion behind it
(`batch_without_room_blocks_deletion`). Three new nodes did not end that wait.

**Failed attempt.** The replicas applied such a step in memory, and postponed their flushes. The deletion became visible. When three
nodes then joined, all three replicas went out of service and every query failed, which is worse than the stall. That run also had
[another bug](bug-new-nodes-take-full-group-out-of-service.md) with this symptom, and was not repeated without it. But a copy, a split and
a release each flush the store, so all of them would have to wait for space too.

**Tests.** `suddenly_full_group_blocks_deletion` and `a_group_without_a_reserve_applies_the_acknowledged_batches_that_fit`.
