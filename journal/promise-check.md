# The promise check

## Problem

The simulation leaves out sockets, TLS, the file system and real concurrency, and it was written with knowledge of the
protocol. The promise check uses only the public interface on real processes. `checks/README.md` lists each promise and its check.

## Design

- **Unknown outcomes.** A write whose reply is lost may or may not have committed, and a search over both cases is exponential.
  Every write is retried with its key until it is acknowledged instead, so the commit order is known and each answer has exactly
  one expected value.
- **Open loop.** With a few sequential writers, all of them soon wait on a paused node, and the write gap measures the client.
- **Availability is a condition, not a time limit.** While a fault is held, a new batch and a new load must commit and appear
  everywhere. Times are reported, not asserted, so the short form is safe on a loaded machine: the binary's whole conformance
  suite passed in 79 s on two cores.

## Bugs found

| bug | how it showed | fix |
|---|---|---|
| Queries failed with `partition_unavailable` although no node was down. After a partition had moved, a coordinator with an older placement asked only its former replicas. | 18 of about 25,000 queries in three runs that grew or shrank the cluster. | A restarted query refreshes the placement (3dadded). None in 7,709 answers of a similar run afterwards. |
| An emptied node could not rejoin if every node of its `--join` list had been removed, and its error advised `cluster init`. | Grow from one node, remove it, empty another. | The leader invites it (ceda94f). |
| With a zone paused, writes took up to 12 s to become visible (2.4 s if killed). Log reads waited out a timeout on the paused holder. | The visibility column; no promise was broken. | Hedged log reads (537dd7b): 3.1 s. |

No run found a wrong answer, a lost or doubled event, or an overstated watermark.

## False alarms

- Visibility of 33 s with a zone paused: the checker's 256 query slots were all waiting on paused nodes, so nothing looked.
- A paused node ended without a message: the shell that had started the run sent SIGHUP to stopped processes when it exited.
  This was reproduced with `sleep`. The checker now reports the exit status.
- A new node answered 404 for every dataset: it had joined the cluster of a concurrent run, through the reused port of a removed
  node in its `--join` list. The fixture now reserves ports. The hazard is real for clusters without a secret: keep join lists current.
- 55 queries failed with 400 before an upgrade: the earlier release refused options that were added since. Only such refusals from
  before the restart are now dropped.
- Visibility of 11 s in the last minute of every run: the clients stopped, and the final queries waited for the next tick of the
  slow export loop.

## Planted bugs

Each was patched into the binary and run for about 30 s on three nodes.

| bug | violations | first reported as |
|---|---|---|
| A replica drops the delta of one epoch in 100 | 46 | wrong answers, and 630 events wrong in the export |
| A bulk load does not hide the copies that it replaces | 246 | wrong answers, and 192 events wrong in the export |
| Idempotency keys are ignored | 185 | one write with two sequences |
| The watermark is 0.2 s ahead | 629 | an acknowledged write missing from the snapshot |
| A replica scans a range twice at one snapshot in 5 | 18 | failed queries: the coordinator's own tiling check refused the replies |
| `purge-status` ignores the runs (2 minutes) | 1 | deleted bytes in files after the confirmation |
| A `write` token may delete | 25 | the access check, then wrong answers |
| The client does not fail over after `no_quorum` (six nodes) | 10 | failed queries while zones restart |
| Log segments are never deleted (a soak of 400 s) | 2 | disk use and file count grew 1.7 and 1.8 times |

At one snapshot in 50 the last bug gave no violation; the run had only about 30 snapshots, so it probably never fired. A
skipped fsync was not planted here, because a killed process keeps its page cache; the simulation plants it.

## Nine machines, 31 minutes

Commit 3d788ac, release build, TLS. Nine one-core machines in three zones and a six-core client; 40 batches, 0.3 loads and 15
queries per second over six datasets. Deletions and the later analysis options did not exist yet. The 43 faults:

| fault | count |
|---|---|
| Power loss that drops unsynced writes: one machine / a zone / all nine | 5 / 7 / 5 |
| Partitions: a zone cut off, one-way, three ways, two zones from each other, a whole replica group cut off | 13 |
| Disks capped at 10 to 100 operations per second: one machine, a zone, all | 5 |
| Pauses | 4 |
| Packet loss, delay, duplication and reordering in a zone | 1 |
| Machines destroyed and replaced by empty ones: two single machines, and a whole zone | 3 |

**No violation** in 73,336 commits of 1,727,011 rows and 25,387 answers. Acknowledged to visible: median 1.1 s, p99 6.0 s.

- The longest write gap was 25 s, for the 25 s three-way partition; after a power loss of all machines it was 5 to 10 s, of which
  1 to 5 s were without power. In every other minute it was at most 5.5 s.
- All 188 `partition_unavailable` errors came while a whole replica group was cut off (163) or in the seconds after a power loss
  of all machines (25). All 19 timeouts waited for a requested snapshot during a partition.
- The slowest answers took 10 to 12 s, in minutes with a paused node or a one-way partition. This mode cannot tell a victim
  from the other nodes, and a query to a paused node waits until it wakes.
- The data was small (20 MB per node), so this run says nothing about the re-replication rate. `replica-recovery.md` measures that.

## One machine, after the last fixes

Commit 06aaf13, development build, six nodes, on a 32-core machine with a load average near 100. Every fault kind once, and 25
random faults: **no violation** in 14,780 commits and 11,809 answers, deletions and the analysis options included.

| faults | longest write gap | slowest query | visible after | recovery |
|---|---|---|---|---|
| The leader killed, paused or restarted | 1.8 s | 0.1 s | 3.0 s | 3.1 s |
| A node, a zone or one replica of each partition killed or paused | 2.0 s | 0.5 s | 2.8 s | 4.6 s |
| Empty, old or damaged disks | 1.7 s | 0.1 s | 1.8 s | 3.3 s |
| A node replaced, destroyed or removed | 0.1 s | 0.2 s | 2.1 s | 12 to 22 s |

Earlier commits also passed with a node down for 330 s (past the repair delay), disks 140 s old, growth from 1 to 30 nodes, and
1.9 million rows on three nodes. Shrinking to one node was last run before the placement fix, and had only that bug's failures.

Not checked here: a full disk, a failed fsync and clock jumps (the simulation has them), and the Kafka and S3 sources.

## On the final code of 0.1.0

Commit 54a8fd0, debug build, an otherwise idle machine, each of the 23 faults once: **no violation** in 10,486 commits and
8,123 answers. Queries failed only while every replica of a partition was killed or paused. Writes resumed 1.6 s after the
leader was killed or paused.

## Procedures, and the code of 0.2.0

Erasure, backup, restarts and growth each had a test of their own, but none ran under the recorded workload. As procedures they do,
so every answer meanwhile is checked too. `checks/README.md` has the figures of the final runs.

**One violation, not fixed.** At 74fbfae, with a load average above 200, `pause-zone` lasted 33 s. The healthy nodes answered
throughout, with a median of 20 ms. When the zone woke, the 300 or so queries that had waited in its sockets entered the admission
queue, which is one for the cluster since ba69057. Within the next 4.7 s, 82 queries to healthy nodes or through a failover client
got 429. That is the documented response to overload, but here a survivable fault caused it, so the check still counts it. The same
pause at a load average near 100 gave none, and neither did the shorter pauses of the other runs. A likely fix, not tried, is to
refuse first the queries of the coordinator that has the most in the queue.

### Soaks

The busiest of three nodes, as the mean of each quarter of the run; 20 batches and 5 queries a second.

| code | minutes | MB of anonymous memory | MB on disk |
|---|---|---|---|
| 0.1.0 | 25 | 247, 319, 357, 413 | 5.1, 6.2, 5.9, 6.2 |
| 91f1818 | 75 | 268, 348, 350, 374 | 4.9, 5.5, 6.0, 6.5 |
| 91f1818 with `MIMALLOC_PURGE_DELAY=0 MIMALLOC_ALLOW_THP=0` | 25 | 81, 103, 106, 110 | 4.3, 5.0, 5.1, 5.5 |
| 74fbfae | 17 | 234, 299, 303, 293 | 4.2, 4.9, 5.3, 5.1 |

The first row passed with 29% growth and looked like a leak. The third shows that two thirds of the memory is retained by the allocator.
Files and descriptors were flat. In the long run disk use rose by 0.5 MB per quarter; the catalog's log and its hour of idempotency
keys are the probable cause, which was not confirmed. A limit of 30% cannot tell so slow a leak from none.

## The code of 0.3.0

The refusals after a paused zone, which were open in 0.2.0, did not recur in the `pause-zone` of four runs. Those pauses were
short, and the one of 33 s was not repeated.

**Damage under a running node.** One inverted byte per file is rarely read, so the procedure inverts every 61st. A compaction
follows, because a column in the cache hides its file's damage from queries. Two runs: 371 files were gone after 77 s by 41
rebuilds, and 1,873 after 48 s by 64.

**Overload.** The senders use two threads of the checker, which limits the offered rate. At a load average above 100 the cluster
took 100 million events in 45 s and refused 582 batches, and its lag was normal 5 s later. On a quieter machine it took 3.4
million a second and refused six. On a faster machine the procedure may fail to cause any 429, and then says so.

## Replacements, tables and longer pauses

| found by | fault | fix |
|---|---|---|
| 8 of 300 seeds, and the promise check | Funnels undercounted if a step had `any`. The test of whether one step contains another ignored the alternatives. The engine's own random scenarios had missed it. | 75aa240 |
| 1 of 1,000 seeds | After a split, a merge dropped the files of the empty half without a flush, so a purge stayed unconfirmed until the next commit. A first guess, a restart, gave a test that passed without the fix. | A pending purge causes flushes. |
| Six pauses of 33 s | Three queries got 429 when the zone woke: one on a healthy node, and two through a client that did not try another zone. | a7398c7 |
| Three such pauses at a load average of 300 | Commits fell to 2 a second and stayed there: slow commits lowered the limit on pending batches, and each refusal renewed it. | 06d5d79. Three pauses then passed, but at a load average of 35. |

## The last sweeps before 0.5.0

On a shared 32-core machine, at load averages of 30 to 265.

**Simulation** (b71a983): 4,999 of the seeds 0 to 4,999 pass, with 145 simulated hours. Seed 1641 fails because it draws a `measures` query over values
of 2^40, which gets the [documented 413](../docs/limits.md). At bfe5009 its tests caught 18 of the 19 planted bugs. Neither they nor the catalog's cluster
tests catch "restart record accepts any lineage".

**Promise check**, with a release build of 5e54b22. No run had a wrong answer or lost an event.

| run | commits | answers | violations |
|---|--:|--:|---|
| Every fault, with `--secure` | 13,255 | 11,768 | none |
| `check-access`, `purge`, `back-up`, `restart-zones`, with `--secure` | 6,074 | 5,512 | none |
| `soak` of 15 minutes | 36,305 | 32,344 | [A node's memory grew](bugs/bug-soak-memory-grows.md). A later run of 10 minutes had none. |
| `damage-open-files`, `overload-feed`, with `--secure` | 4,872 | 4,479 | none |
| Upgrade from 0.3.0, then `kill-leader`, `kill-zone`, `restart-all` | 5,540 | 4,853 | none |
| The same from 0.2.0 | 6,220 | 5,506 | none |
| `grow-and-shrink` | 23,938 | 22,464 | none |

At 05a903c the largest conformance scenarios pass, and 1,733 answers have the same bits at every SIMD level.
