# Restart, repair, moves and splits

**Problem.** A replica can be new, behind, restored from an old disk, damaged or half of a split. A protocol for each
case would multiply the crash points.

**Design.** There are two ways to obtain a store and one way to advance it. A store comes from a local directory that
covers its range, by hard links if that is wider, or else from one pinned manifest of one peer. It then follows the log,
and starts over if the log no longer reaches it. Every new store gets a new directory. One stateless rule deletes
directories: unused, and either without a manifest or superseded by healthy stores. So no intent is recorded, and a boot
needs no recovery code of its own.

| Alternative | Why not |
|---|---|
| A replica that missed a load's staging copies the whole range | A short outage would move the base. Staged slices stay until the log floor passes, so it fetches only those. |
| Apply several epochs in one step when catching up | The store would lack snapshots that a node with an older view may still read, also after being copied. |
| Split while the parent keeps applying | The parent could flush and report a durable sequence that its parts lack, on all three replicas at once, and the floor would pass them. The parent is frozen first. |
| Prepare a load once | Layers written while it waits for the other partitions would be probed at the commit, delaying live events. It is updated after each flush and merge instead. |

**Checks.** The tests in `crates/cluster/tests/data_plane` cut the power at each disk operation of a flush, a compaction, a
load commit, a split and a move. They all passed at the first run, which proves little, so bugs were planted: reporting
applied as durable (at least five tests fail), ignoring the log floor, keeping void batches, and not racing pulls (one each).

## Speed of repair

`cargo bench -p userseq --bench recovery`: three nodes, 100 million events, queries and the live feed running, on a shared
machine (load 35 to 70). One node restarts on an empty disk; the time includes its joining. The disk's rate is one
sequential write and sync of the same size right afterwards, and varied fivefold with the other jobs.

| Rate limit | 968 MB rebuilt in | MB/s | Share of the disk's rate |
|---|---|---|---|
| 250 MB/s | 5.0, 4.5, 6.2 s | 194, 216, 157 | 19%, 8%, 26% |
| **1 GB/s** | 2.7, 2.6, 2.8 s | 365, 373, 344 | 61%, 45%, 12% |

The floor of 30% was missed in the round in which the disk took 3 GB/s. No fixed limit suits all hardware, so it became
`--repair-rate`. A duty cycle would adapt, but the chunks in flight hide short pauses and long ones leave the link
saturated most of the time; it was not built. In the same six rounds, writes resumed 1.4 to 1.8 s after the leader was killed.

Three more rounds at commit `06aaf13`, with the disk busy and taking 234 to 272 MB/s, rebuilt at 70%, 99% and 84% of its
rate. Writes resumed after at most 1.9 s when the leader was killed, and 2.3 s when it was paused.

**The 12% round was the leader's polling.** The three rounds at 1 GB/s all took 2.6 to 2.8 s, whatever the disk could do. A node
received two partitions at a time and the leader planned every 250 ms, so 16 partitions took at least 2 s; the node's log shows
the eight waves. Now it receives four, and the leader of a small cluster plans after each report. The two changes were measured
only together: the emptied node on tmpfs, no traffic, versions alternating, at a load of 80 to 110.

| Version | 968 MB rebuilt in | Share of the rate of tmpfs |
|---|---|---|
| Before | 3.45, 3.42, 3.68, 3.34, 3.29, 3.26 s | 14, 22, 21, 16, 22, 26% |
| After | 1.96, 1.72, 2.03, 1.82, 1.82, 1.35 s | 38, 38, 42, 47, 41, 60% |

The default `--repair-rate` alone takes 0.97 s of that, so a disk of 3 GB/s still needs a higher one to reach 30%. The benchmark,
with traffic and on the shared disk, then rebuilt at 527, 624 and 322 MB/s. That is 185, 188 and 120% of the disk's rate, because
its probe is one stream on a busy disk. Writes resumed after 1.5 to 1.7 s (leader killed) and 1.4 to 2.7 s (paused).

## Abandoning data

**Problem.** A partition without a replica stopped publishing for good. Recreating it empty is not enough: the lost group also
held the newest segments, which the other partitions have applied on all, some or none of their replicas.

| Option | Outcome |
|---|---|
| Void the lost segments everywhere | Replicas that have applied one disagree with those that skip it. |
| Copy every partition from its most advanced replica | Correct, but it moves twice the cluster's data for a second of events. |
| **Record per hash range which commits are lost** | Chosen. A replica remains a function of the log, also after an old disk or a replay. Only one that lacks a segment which its peer applied is copied. |

It takes two commits. After the first no replica applies a segment without a holder, so the flushed positions that they then
report stay true; the second records the smallest deficit of each partition. Every node that is down must be named and is
removed, because a replica that did not report could have applied more.

## Damage after verification

A column was verified once per boot, but its mapped pages can be evicted and reread, so queries could use damaged bytes until
the scrub, up to 18 hours later. Verifying on every use would make a query read whole columns of which it needs a few rows.
The flag now expires after 100 to 300 seconds, per store, which costs one more checksum of the columns in use per period.

## Full disks

At first only new segments and copies checked for space. But the replicas of a partition hold the same bytes: a base swap
that does not fit would take all three out of service, and again after each restart. Now long jobs stop first, then
segments (429), then the application of the log. A replica that is stuck while the others go on leaves service, because it
would otherwise hold the log floor until their disks are full too. For the same reason a store is discarded only for
corruption: any other error would recur on every replica.

## Memory

**Soak.** 21 minutes on three nodes: 200 batches a second of 100 events, 2 queries/s, and the same 10 million events
loaded again every minute. From the third minute on, one node stayed at 918 to 997 MB of heap, 179 to 184 MB of log and
staged slices, 818 to 843 memory maps and 196 to 240 MB for the reloaded dataset. The catalog grew from 1 to 6 MB; it keeps
idempotency keys for an hour. No query failed, and the checked answers matched the reference.

**Under `--memory-limit 512MiB`** (two threads, a load of 30 million events and then ingest at full speed) the heap first
peaked at 923 MB. Peaks were sampled once a second, in single runs on a shared machine.

| Change | Peak heap |
|---|---|
| None | 923 MB |
| Allocator returns every freed page at once (diagnostic only: three times the system CPU) | 257 MB |
| Network threads follow `--threads` instead of the core count | 639 MB |
| + blocks and concurrent jobs sized from the limit | 504, 623 MB |
| + freed memory is returned while the heap exceeds half the limit | 354, 424 MB |

So most of the excess was freed memory that the allocator kept. Two guesses were wrong: ending idle threads after 200 ms
changed nothing, and neither did a purge delay of 100 ms. Turning off huge pages halves a lightly loaded node (417 to
204 MB) but not the peak.
