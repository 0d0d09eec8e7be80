# A small batch blocks a deletion on disks that fill at once

**Found by** an independent model test of nearly full disks. Other files left 14 MiB on the replicas of one partition. The batches of
the next second, a few kilobytes, were acknowledged, and neither they nor a later deletion became visible.

**Cause.** A replica did not know the size of a step before it applied it, so it [required 16 MiB](bug-full-group-blocks-deletion.md) for any.

**Status.** Open. The batch waits for space, and so does every later commit. Three new nodes did not end that wait.

**Failed attempt.** Below that margin, a replica of a full partition built the step's runs to measure them. It applied the step if one and a
half times those and the unflushed runs fitted, with 2 MiB left for manifests and the catalog. The deletion became visible, unless the batch
was too large. But small batches of many datasets then [stopped every query](bug-small-batches-fill-nearly-full-group.md), which is worse,
so the change was reverted. An estimate from the size of the slices is no bound either: their text is compressed, and that of a small run is not.

**Second failed attempt.** The replicas applied a step that did not fit in memory, and postponed their flushes. The deletion became visible. When three
nodes then joined, all three replicas went out of service and every query failed, which is worse than the stall. That run also had
[another bug](bug-new-nodes-take-full-group-out-of-service.md) with this symptom, and was not repeated without it. But a copy, a split and
a release each flush the store, so all of them would have to wait for space too.

**Weighed, not built.** A file of 32 MiB that a node allocates at its start, and deletes below 16 MiB. It would cover the sizes of both tests, but only moves the bound:
a writer that keeps filling the disk takes the freed space too, and larger batches still do not fit. It also changes the usable size of every small disk in the other tests of full disks.

**Tests.** `suddenly_full_group_blocks_deletion` and `batch_without_room_blocks_deletion` are expected to fail.
