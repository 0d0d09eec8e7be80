# Deterministic simulation

**Problem.** The protocol was reviewed on paper only, and its worst failures (an event counted twice or lost) need
several faults within milliseconds of each other. Real processes reach a few hundred such moments in an hour and cannot
repeat one.

## Design

| choice | alternative | why |
|---|---|---|
| Real `Node`s on the `Host`, `Transport` and `Disk` traits | turmoil, madsim (not tried) | The traits existed; turmoil has no memory maps and madsim replaces tokio. |
| An own executor that picks the next ready task by seed | tokio's single-threaded scheduler | Tokio polls in wake order, which explores one interleaving, and its seed needs `tokio_unstable`. |
| Settings drawn per seed, scaled down | production settings | A few thousand events then reach splits, disk merges, checkpoints, throttles and 429s. |
| Rounds that end in full convergence | faults throughout | A second lost disk is only survivable after the first is repaired, so this keeps every failure a real one. |
| Half of the faults wait for a placement, voter, member or term change | uniform times | Reconfigurations last milliseconds. |

A request is carried by a task of its own, so it can arrive after its caller has timed out or crashed.

### Interleaving blocking jobs

At first a job was atomic, so no seed overlapped a merge with a commit.

| option | outcome |
|---|---|
| Run another job inside a disk call of the first | It deadlocks on any lock that the first holds. Not built. |
| A thread per job, one running at a time | A context switch per yield, and the locks must still report that they block. Not built. |
| **A stackful coroutine per job** | Chosen. The locks that jobs share (`storage::sync`) call a thread-local handler, which production never sets. |

The first version paused any job for up to 600 ms. In 2 of 400 seeds the replicas of nodes with dozens of stores then fell
behind for good, apparently because that is a slow processor that never recovers. Now only a job that has written to the
disk pauses for long. I expected races in the store; the seeds found none.

### Cost

The profile is flat. openraft's validation of its own state takes 15% and stays on, since it is a check. The in-memory disk
walked every file to sync or list one directory (17% of a long seed); it now reads a range. With that, mimalloc, link-time
optimisation and shorter pauses, a seed went from 2.1 to 1.4 CPU seconds at a load of about 90; the changes were not
measured singly.

## Bugs found

No seed returned a wrong answer. The rows on `override-quorum` could lose acknowledged events.

| found by | bug | fix |
|---|---|---|
| 1 of the first 500 seeds | With overlapping replica groups ({5,3,1}, {6,5,1}, {2,4,0}) the fifth voter came from a third group. Losing 3, 4 and 6, one replica per partition, stopped commits. | Five voters only from two groups that have five nodes. |
| 2 of 500 | A new cluster was ready about a second before its voters were in one group, with the same effect. | The first placement waits for the voters. After later membership changes the window remains, and is documented. |
| 3 of 500 | Segments that failed to commit stayed on every holder for good if their writer got no further batch. | An idle writer closes a lease whose last segment failed. |
| 2 of 500 | A node cut off from the catalog answered 404, which clients do not retry, for a dataset that exists. | An error that cannot be confirmed is `no_quorum`. |
| 1 of 500 | A three-way breakdown over a thousand events exceeded a 16 MB budget: counters were sized by the product of the dictionaries. | Dense group ids are also bounded by the row count. |
| script: 30 nodes shrink to 1 | A move does not copy staged slices, so a drained node was removed with the only slices of an open load. Its commit then returned 503 for good, because removed members counted as unreachable. By the same route a committed load that was not yet applied could have been lost (by reasoning; not observed). | A drained node stays until the loads that began before it left the placement are garbage. Removed members are not asked. |
| 2 of 4,000 | A draining voter was dropped while its replacement was down, which left two voters. One lost disk then stopped the catalog until an override. | It keeps its vote until there are three without it. |
| 1 of about 4,000 | The same when the draining voter was itself down; the first fix kept only those that were up. | It stays either way. |
| 1 of about 4,000 | A node was cut off while every voter that it knew left the cluster, and never found the cluster again. Reading that code also showed that three silent parents expire from the avoidance list in turn and hide the rest of the fallback list. | The leader tells a member that is down who the voters are. A failure renews the earlier ones. |
| 1 of 3,000, by an assertion in openraft | After `override-quorum` with five voters, two restarted voters completed their survey against the new sole voter, started Raft in their old membership, elected a third former voter and overwrote committed entries. | A restarted voter does not start while the newest membership omits it. |
| determinism test, 1 seed in 60 | `tokio::sync::watch` wakes its receivers in random order. The executor is immune to that between tasks, but not a `FuturesUnordered` inside one task, such as a query's calls. | The data plane's change signals use `Notify`, which is first in, first out. Afterwards 400 seeds run twice gave identical message counts. |
| 1 of 20,000 (seed 17542) | An old disk brought back a voter's log after its node had been made a learner. The leader tracked one log per node, chose the learner, and waited for it for good. Commits continued. | The voter takes precedence. |
| reading, then scripts | `override-quorum` left the other voters running. With paused ones that resumed they formed a second quorum. An unreached majority could also learn the new term from the survivor, outbid it and overwrite its log. | [Fences, and a new id for the survivor](catalog-voter-recovery.md#overriding-the-quorum). |
| reading, then a script | The voters moved to their goal group before it held a partition, and the newest group wrote the log before it held one. The loss of one replica per partition could take a majority of the voters or every copy of a segment, for as long as a move takes. | [Anchors](catalog-placement.md#voters-during-moves). |
| 1 of 400, before it landed | An anchor kept all its voters, also those that the other anchor covered, and stayed at five replicas. | Each anchor keeps only the voters for which it is needed. |
| a catalog test, once moves finished one by one | The urgent repair of a last copy stopped at two copies: the dead nodes then counted as merely down and went back into their group. | A node that is down joins no group. |
| 1 of 8,000 (seed 3793 at 6c1bd39) | Three move targets and one old replica were cut off just after the targets had reported. One placement change then exchanged the live replicas for the unreachable targets. | Promotion and release are two changes, and the new replicas must report in between. |
| a cluster with zones of 264, 264, 264 and 3 nodes | Three nodes were in no replica group, and others in two. | A two-step exchange after the greedy pass. |

## Failures that were the simulation's own

- The export check compared occurrence numbers, which the reference does not assign. It now compares how many identical rows there are.
- Clients chose a random node for every step of a load, so with two of four nodes paused a load almost never finished. They now fail over like the real client.
- An outage could begin while the voters were still moving. A round now starts only when they have been stable for a second.
  That hid a real window, so other rounds now start their outage during a change.
- A restored disk kept the capacity limit of a full-disk fault, and a late job of a dead boot invalidated the next boot's disk handle.
- The simulated operator looked only at readiness, and missed a voter that awaited a dead one on a node that was ready.

## Can the checks fail?

`checks/simulation/plant_bugs.sh` edits a copy of the sources, so no build of the product contains a hook.

| planted bug | failing seeds of 200 | first symptom |
|---|---|---|
| skipped fsync of segments and staged slices | 42 | an acknowledged commit can never be applied |
| delta retired early | 175 | wrong answer |
| range answered twice | 168 | wrong answer |
| log truncated before the flush | 44 | a replica can never catch up |
| idempotency key ignored | 193 | one write, two sequences |
| watermark from the fastest clock | 8 | an acknowledged write before the watermark is missing |
| restarted voter trusts its disk | **0** | two scripted cases fail |
| one copy acknowledged | **0** | one scripted case fails |
| voters not announced to a node that is down | not run | its scripted case fails |
| former voter starts after an override | not run | its scripted case fails, but only since it slows the disks: the first version of the case missed the window and passed |
| running voters not fenced; superseded leader keeps leading; learner hides its node's voter; voters move before the partitions | not run | the scripted case of each fails |
| merge forgets a concurrent load or deletion | not run | scripted cases under load fail; it needs interleaved jobs |

I expected the random seeds to catch all of the first eight. The two that they missed need a particular fault on a
particular node right after a commit, which 200 seeds do not draw. So the script runs the scripted cases first.

With fences, one run missed "former voter starts after an override" and the next, on later code, caught it. The fence now
covers the first 30 seconds, so that case depends on timing.

## The first long run

Seeds 0 to 15,999 and most of the next 4,000 (stopped before the end), at commit 13a18d4 plus the override fix, on 12 cores of a shared machine. The first 16,000 covered 530
simulated hours, 1.7 million acknowledged writes and 1.5 million answers. No answer, export or acknowledgement was found
wrong. Three seeds missed the five-minute bound on recovery.

All three fail again at that commit, and not at later ones, where the same seed is another run. Seed 17542 was the bug
above. Seeds 2500 and 13582 drew a repair rate of 30 KB/s, and the receiving node copied at that rate (up to 900 KB per
30 s) while the workload went on: it compacts every few seconds, and each replaced base stays for 75 s of snapshots, so one
node had 8.5 MB. No cluster that obeys the rate can meet the bound there. The bound and the rate are unchanged; the
workload now starts no write or compaction while a move runs and a disk holds more than 150 s of the rate. An independent
model review accepted that, provided that it affects under 1% of the seeds, since it could also excuse a move that never
catches up with writes. With only these two changes, the three seeds pass at the old commit, histories included.

## The second long run

| commit | seeds | failed |
|---|---|---|
| five commits from 91f3232 on, while the code changed | 0 to 11,999 | 1: seed 3793, above |
| **74fbfae** | **0 to 19,999**, in 40 batches of one binary | **0** |
| 13d6f35, after a change to the retries of relayed requests | 20,000 to 20,999 | 0 |

The 20,000 took 7.1 CPU hours for 497 simulated hours, 2.2 million acknowledged writes, 1.9 million checked answers, 5,148
outages during a change of members and 1,312 quorum overrides. The workload paused for the repair rate in 4 of them (0.02%).

## A CPU cost, and the code of 0.3.0

Messages were free, so no seed could overload anything. One case now gives each machine a core that its messages share
round-robin in slices of 1 ms. A first-in-first-out queue was rejected on paper: it would hold heartbeats behind bulk data,
which neither the runtime nor HTTP/2 does.

The first model charged 10 µs for every byte and left the settings alone. Queries then timed out long after the overload,
but the model was wrong: a 1 KB control message cost 10 ms, and limits of millions of events never applied. Now one event
stands for 1,000, in the bytes of the calls that carry events and in the settings that count them.

That found a real collapse on nine nodes: slow log reads were hedged to all holders, so a log of 0.95 MB caused 24.6 MB of
reads and no batch was accepted for 40 s. With hedges only after a failed probe it was 10.7 MB. The case at first also
required an accepted batch in the second half of the overload. That was dropped, because back-pressure is documented to
refuse all batches. Since [admission follows the capacity](overload.md), the case requires an accepted batch in every
3 s of the last two thirds of the overload. After the fix, one seed's events compressed so well that 100 MB/s
per machine was no overload, and the rate is now 40 MB/s.

| found | by | outcome |
|---|---|---|
| One node's fast clock made a future event count, and `complete_until` then followed the watermark. | The new check of `complete_until`; 1 of 300 seeds and a scripted case | The voters' clocks bound the time of a commit. Writes during a wrong clock get the documented minute of tolerance. |
| A lagging replica fell further behind with every load, so moves and the log floor stalled. | 1 of 300 seeds, and the case of snapshot retention | Fixed in 1020fc0. |
| After a cluster shrank from two nodes to one, the restarted voter waited for the removed node. | Seed 435 at 7c07e94 | Fixed in 5185eaf: a power loss had reverted the renamed identity file. |

## A cost for scans

Scans took no simulated time, so nothing tested how shares, takeovers and hedges follow the speeds of 300 nodes. A machine can now have one scan
thread, which charges each unit by its width, its query and the machine's current speed (`scan_thread.rs`).

| option | outcome |
|---|---|
| A sleep before the scan's job | The scan could not be shortened or report progress meanwhile, so takeovers would go untested. Not built. |
| A cost for each real unit | A share of 50 events has few units or none. Not built. |
| **A first pass over units of the simulation's own, inside `Engine::scan`** | Chosen. It uses the real tail, priorities and usage counters, and the cluster's code has no hook. |

The model has no cache, so moved users cost no more than a node's own; on machines they cost 1.4 to 10 times as much. Messages do not compete with scans, later rounds are
free, and admission gets no costs. The results are therefore optimistic.

Queries cost 30 to 185 ms on an even share, and arrive as a Poisson process. At any time three machines run at 0.4 of their speed, each for 10 to 60 s.
With the balancing of f78bbc39, under seeds 0 and 1:

| machines | 60% load: p50; p99 (s) | with slow machines | twice the capacity: answers, by cost | p99 afterwards, against before |
|---|---|---|---|---|
| 30 | 0.13; 0.65 and 0.14; 0.53 | 0.40; **3.3** and 0.46; **3.6** | 0.96 to 0.98 of the capacity | 1.0 |
| 300 | 0.13; 0.65 and 0.14; 0.54 | 0.36; **2.9** and 0.90; **3.6** | 0.96 to 0.99 | 1.0 |

No query failed beside the slow machines. In the debug profile a seed takes about 25 CPU seconds on 30 machines, and six minutes on 300.

With the balancing of 48df2a12 the p99 beside slow machines is 1.6 and 1.5 s on 30 machines, and 1.6 and 1.3 s on 300; an overload gets 0.96 to 1.00 of the capacity.
An almost equal commit reached 2.0 s under seed 0, so the bound of three times the control's has little slack.

The thread at first ended a scan at its first released unit. Once scans could release units in the middle, the rest was free, which showed as 1.01 of the capacity.
The overload test now rejects that.
