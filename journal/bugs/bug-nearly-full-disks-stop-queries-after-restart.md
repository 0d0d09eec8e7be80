# A restart with nearly full disks stopped every query

**Found by** an independent model test of the operator's tools.

**Symptom.** Three nodes with 24 MiB free answered queries. After a restart each went out of service again and again, and a
deletion never became visible.

**Cause.** A restart loses the commits that were not flushed. A replica refused to apply them again without room for a flush,
and took itself to be behind the others because the published snapshot was ahead of it.

**Fix.** A replica applies the commits of the snapshot that was published when its node started, whatever the free space. Later
commits need room as before.

**Cost.** A single full node that restarts first catches up to that snapshot, and goes out of service only at its next commit
or failed flush.

**Test.** `nodes_with_nearly_full_disks_replay_the_published_snapshot`.
