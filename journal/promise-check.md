# The promise check

## Problem

The simulation leaves out sockets, TLS, the file system and real concurrency, and it was written with knowledge of the
protocol. The promise check uses only the public interface on real processes. `checks/README.md` says how to run it, and
[the last section](#the-check-of-050) lists each promise with its latest check.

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
so every answer meanwhile is checked too.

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

## The check of 0.5.0

A model that wrote none of the product ran it, on a shared 32-core machine at load averages of 50 to 270. *First* is a release build of 8022675.
*Last* is one of bfc7bcd, which adds owned tables, dashboards, schedules, renames, and changes to the cache, the projections and the shares.

**No run found a wrong answer of the engine, a lost or doubled event, or a row that a filter should have hidden.** One SQL name silently changed its meaning.

The checker has no SQL, row filter or incremental backup, and its reference shares the query parser with the engine. So this check added the
[feature-pair check](../checks/regressions/README.md#the-feature-pair-check), whose answers come from DuckDB. When its model was made to miss one replacement and one
erasure, every kind of query that was drawn reported that.

### The promises

| promise | source | checked by |
|---|---|---|
| An acknowledged event counts exactly once, through crashes, swaps, moves and retries. | brief, [guarantees](../docs/guarantees.md) | Checker, history check, pairs: every answer and export |
| An answer is exactly one snapshot, and no node goes back to an older one. | the same | The same. Pairs has funnels, retention, paths, four attribution models, counts, timelines and SQL. |
| Writes are visible within five minutes, or the watermark shows the lag. | the same | Every native and SQL watermark against the acknowledgements; `stall-feed`, `overload-feed` |
| No answer is partial. | the same | `kill-partition` and `pause-partition`; in pairs also for SQL |
| Loads and queries continue with one replica of each partition lost. | the same | The checker's survivable faults. Pairs counts failures on unaffected nodes, and had none. |
| An empty, old or damaged disk is repaired, and the cluster grows and shrinks online. | [failures](../docs/failures.md), [operations](../docs/operations.md) | The checker's faults and procedures; pairs on 3 to 15 nodes |
| A deletion, a replacement or a correction is one commit. Erased users leave tables, audiences and the disks. | [deletion](../docs/deletion.md), [corrections](../docs/corrections.md) | Pairs; `purge`; a search of all files for erased ids after schedules had run |
| A file or batch without ids adds nothing when it is repeated, also after a restore. A key applies to stored events. | [identity](../docs/identity.md) | Pairs: a quarter of the rows have no id, and a quarter only a key |
| A restore gives exactly its snapshot, also from an incremental backup. | [backup](../docs/backup.md) | `back-up`; pairs restores during faults, and then reads and writes the copy |
| Data and backups of earlier releases give the same answers. | [upgrading](../docs/upgrading.md) | Pairs from 0.2.0, 0.3.0 and 0.4.0; the checker from the last two |
| A filtered token reads only its events. Each endpoint needs its role. | [security](../docs/security.md) | Over half of the answers of pairs have one of three filters; `check-access`; probes of sessions, loads and saved objects |
| Projections, time windows and the placement change no answer. | [balancing](../docs/balancing.md), [capacity](../docs/capacity.md) | Pairs with `--window-rows`, also with a cache of 25 MB. Metrics and file counts showed that projections and windows were in use. |
| After `abandon-data`, every answer warns. | [failures](../docs/failures.md) | A probe of SQL, views, table functions, filtered tokens and an incremental restore |
| A schedule has one effect for each due time, and restores no erased user. | [reports](../docs/reports.md) | A probe on seven nodes with eight kinds of fault, erasures and backups |
| A rename changes no answer, filter or identity. | [loading](../docs/loading.md) | Pairs on a dataset whose eight properties had all been renamed; a probe |

The probes were scripts for one use, and are not in the repository.

### Runs

| `userseq-checker` | build | commits | answers | violations |
|---|---|--:|--:|---|
| All 23 faults, `--secure --window-rows 50` | first | 13,015 | 11,048 | 1,546 refusals; it stopped at the twelfth fault. See below. |
| All faults, `--secure` | first | 15,002 | 13,500 | none |
| All faults, `--window-rows 50` | first | 14,011 | 12,331 | none |
| `kill-leader` and `old-zone-disks` of 140 s | first | 12,106 | 10,422 | none |
| `check-access`, `purge`, `back-up`, `restart-zones`, with windows | first | 8,122 | 7,197 | none |
| `damage-open-files` | first | 631 | 659 | none |
| `overload-feed` | first | 1,620 | 1,566 | none |
| `grow-and-shrink` | first | 17,226 | 16,351 | none |
| Upgrade from 0.4.0, then four faults | first | 5,677 | 5,027 | none, once the checker was corrected |
| The same from 0.3.0 | first | 5,721 | 5,020 | the same |
| `soak` of 600 s | first | 24,246 | 21,569 | 10 from a mistake of the checker, and growth of memory |
| The same seed, with the corrected checker | first | 24,209 | 21,542 | none |
| `soak` of 900 s, with an allocator that retains nothing | first | 36,348 | 32,302 | none |
| All faults, `--secure` | last | 13,827 | 12,395 | none |
| `check-access`, `purge`, `back-up`, `restart-zones`, `damage-open-files` | last | 10,691 | 9,869 | none |
| `overload-feed` | last | 1,829 | 1,759 | none |
| `grow-and-shrink` | last | 13,857 | 13,340 | none |
| Upgrade from 0.4.0, then four faults | last | 5,606 | 4,941 | none |

On the last build, writes resumed at most 1.6 s after the leader was killed, restarted or paused.

| pairs | build | nodes | faults | writes | restores | answers | wrong |
|---|---|--:|--:|--:|--:|--:|--:|
| 400,000 events | first | 3 | 18 | 151 | 5 | 2,214 | 0 |
| 100,000 events | first | 9 | 14 | 158 | 3 | 2,596 | 0 |
| From 0.2.0 | first | 9 | 9 | 679 | 7 | 2,507 | 0 |
| From 0.3.0 | first | 9 | 9 | 396 | 6 | 2,652 | 0 |
| From 0.4.0 | first | 9 | 9 | 412 | 6 | 2,474 | 0 |
| 20 million events; 36 queries, six times each | first | 1 | 3 | 15 | 0 | 216 | 0 |
| From 0.4.0 | last | 9 | 19 | 646 | 11 | 5,561 | 0 |
| 600,000 events, `--memory-limit 160MB` | last | 3 | 21 | 400 | 8 | 2,296 | 0 |
| 1.5 million events, 200 MB; mostly reach and funnels | last | 3 | 15 | 289 | 0 | 1,556 | 0 |
| Every property renamed | last | 7 | 10 | 277 | 7 | 3,230 | 0 |
| 27 million events in windows of the default lengths; 16 queries, six times each | last | 1 | 2 | 11 | 0 | 96 | 0 |

Three runs on builds between the two had 4,506 answers, and no wrong one. The probe of schedules ran on the last build: 66 files, one for each due time,
and 614 counts of an audience were right.

The history check ran on the first build with nine nodes and windows: 13 faults, among them cut zones and a power loss, 9,128 commits, 4,577 answers and no violation.

### Bugs found

| bug | how it showed | fix |
|---|---|---|
| A table or audience in any dataset silently took the name of a SQL view. | `SELECT count(*) FROM buyers` gave 1, and 2 after `audience save other buyers`. | 0c10b24: the view stays, and the answer warns. |
| A restore with the role `write` failed for good beyond 100 dashboards. | It made the restorer their owner, whose quota then applied. | f786033 |
| `purge-status --wait` succeeded and printed `"is_complete": false`. | A schedule had replaced an audience after the erasure. While a node deletes such a table, a complete purge is pending again for a moment. | 8eecc08 prints the status that ended the wait. The moment remains. |

### Failures that were not wrong answers

- **Refusals with windows of 50 rows.** At a load average of 190 the cluster got about one core. A node had up to 2,400 files, and a query's CPU time rose from 3 to 40 ms, so
  30 queries a second overloaded it. The first 20 violations were 429s, and the report lists wrong answers before those. The same seed passed without TLS at a load average of 70 to 150.
- **Memory in the soak** was 281, 329, 411 and 444 MB by quarter at a load average of 110 to 145: 1.35 times the second quarter, where 1.3 is allowed. At 60 it was 347, 335, 355 and 381.
  Without retention it was 177, 257, 296 and 309. That fits the known issue about saturated cores, but all three still rose at the end, so a slow leak is not ruled out.
- **The soak's ten differences** began with a load of one part, whose first slice had one row and lacked a column. The cluster cleared that value, since
  [the slices of a part are one file](../docs/corrections.md). The checker had taken each slice for a file.
- **The checker could not pass an upgrade** since rows are identified by their source. Its recovery waited for a load that is refused until `append` is declared, batches in flight got the
  documented 409, and the client sent parameters that earlier releases refuse. A first correction let batches go on before the declaration, and four rows then
  [repeated stored ones](../docs/identity.md) and added nothing; three of them were traced. The checker cannot drive 0.1.0 at all.
- **Three statements got 413** under 160 MB. Each called `attributed_touches` on data with a bot, which is a known issue.

### Not checked

- The brief's scale and its ten seconds, bots of ten million events, and the floors of speed. Times on this machine say little.
- Windows of the default lengths on several nodes. The stores of the run with 20 million events were too small for them, and the clusters used `--window-rows`.
- An upgrade from 0.1.0 under load, which has only stored samples; `--random-faults`; and the soak on the last build.
- Full disks, failed syncs, wrong clocks, overrides of the quorum and Kafka, which the simulation and the regression tests have. None was combined with the new features here.
- Network partitions beside SQL, row filters or schedules. Only the history check cut links.
- Ties in time and concurrent writers beside SQL and row filters. The checker has both, for native queries.
- The PostgreSQL protocol under faults, since pairs sends SQL over HTTP. Maps in Parquet, the faster CSV parser, the workbench, the Python client and fair scheduling.

### The slow tests and the simulation

These ran beside the check, by an author of the code, on a loaded machine.

- **Simulation.** Seeds 0 to 999 at f6ed938a, and 1,000 to 2,499 at bfc7bcd2: none failed. The long sweep of 20,000 did not fit.
- **The 51 tests that run earlier releases** gave their expected outcomes.
- **The slow seeds of the property test found a doubled event** (seed 7, nothing declared), which no shorter run had. A live batch numbered its ties in the order
  of its rows. That seemed harmless, since another order only permutes the ids. But if one tie is dropped as a repeat of a file's event, its id is free, and the
  same batch in another order gives it to other values. Ties are now numbered by their values (8adcee3d), and all 50 slow cases pass.
- **A rolling restart did not catch up within 120 s.** In a second run, for diagnosis, the first node took 111 s, and 0.4.0 beside it 20 s. The node applied about 410,000 events/s
  against a feed of 300,000. Its profile is led by reading pages of event ids for the test's many ties, at the replication threads' lower priority. Not fixed.
- **The slow query of the snapshot test** takes 18 s, and the test needs 75 s. It was not replaced.
- **Three slow cases were stopped unfinished:** the reloads of a bot with `one_timestamp` and `one_event_id`, and the hung follower with `one_sync`.
  The ignored Rust tests and the SIMD levels did not run.
