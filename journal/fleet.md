# A thousand machines

**Problem.** Everything had run on at most 30 nodes. The goal was 3,000 nodes on 1,000 one-core machines. Current figures
are in [scaling](../docs/scaling.md). Every run on real machines was made once, so differences under a factor of two may be noise.

## What grew with the cluster
| path | before | options | chosen |
|---|---|---|---|
| Log reads | Each partition asked a holder once per epoch, and got small segments whole. | Push along the catalog tree: every node would receive every event. Spans of partition indexes: a split renumbers them and changes every relay. | Caching relays for hash prefixes, one tree per zone. |
| Staging, load polls, status, compaction, export pins | One node called all others. With every machine loading, that is millions of connections. | Cutting the slice again at each level saves the entry node CPU, but serves only staging. | One generic relay tree for all five. |
| Polling for visibility | It read the status, and so called every node ten times a second. | | An endpoint that reads local state. |
| Query planning | It walked every partition for each query. | Contiguous subtrees need no cache, but call a group once for each of its scattered partitions. | The division is cached per placement version. Its gain was not measured. |
| Joining | Every new node copied the state from the same voter. | | It follows the seed that introduced it. Not measured alone. |

The rejected options were compared on paper. Messages of the busiest node, in memory, with two partitions per group:

| nodes | feed, per second: direct | relayed | status: direct | relayed |
|---|---|---|---|---|
| 30 | 124 | 124 | 29 | 29 |
| 300 | 400 | 401 | 300 | 34 |
| 999 | 1,063 | 514 | 1,000 | 34 |
| 3,000 | 2,363 | 535 | 3,001 | 46 |

The simulation draws a fan-out of 2 so that its small clusters use relays. 600 seeds passed, with 10,836 relayed log reads.

300 processes on one 32-core machine were useless as a measurement. Each started 32 runtime threads with huge-page heaps,
together 58 GB, and queries took 5 s. With one runtime thread each, 180 processes answered in 61 ms.

## The first runs
| run | build adds | result at 10 queries/s |
|---|---|---|
| 1: 99 machines, all phases | relays, cached plans | p50 213 ms, p99 946 ms, none of 600 refused |
| 2: 264 machines, load and mix only, answers not checked | even delegates, later hedges of subtrees | p50 750 ms, 8 of 450 refused; a minute later p50 368 ms, p99 1.7 s |
| 3: 264 machines: main, nightly, rates, pause | turns for heavy users, no splits during a load | p50 329 ms, p99 2.3 s, 11 of 3,000 refused |
| 4: the same data, restarted: kill, zone, destroy | a stable catalog tree | p50 336 ms, p99 1.4 s with two machines killed |

**The bot's node.** The guess was that merging would set the tail. In run 2 the median machine was 41% busy and one was at
80%: its node scanned a bot of 2.7 million events for every query, and hedges repeated that scan on the other two replicas.
A partition that was split to a quarter of the average width marks such a group. Its replicas now take turns, and its hedges wait a
second longer. The busiest node fell from 39% to 24% of a core, and the busiest machine from 80% to 58%. That was not
enough: bursts still queue on that group, and it caused every refusal. Dividing one user's scan among replicas by time was not built.

**Splits for nothing.** Partitions that applied a load first looked overloaded: 1,056 became 1,448 within a second of the
commit. Waiting until all have applied it gives 1,085.

**An election storm.** In run 3, killing the leader's machine stopped commits for 26 s, through seven terms, and healthy
nodes were declared down by the dozen. As read from the code and the voters' logs: a parent without news for 2 s counted as
failed, so during an election every node moved towards the voters and took its heartbeats along. Its parent reported it, and the new
leader, on a third of a core, probed hundreds of nodes over cold connections and lost its lease. Replacing a voter also
shifted the heap. Now only the voters' children move at once, heartbeats stay with a parent that answers, and voters keep their
place in the heap. The same fault then stopped commits for 1.7 s. The in-memory network has no cost per message, so it never
showed this. Cutting off a zone still delayed a commit by 18 s; see [below](#a-zone-that-is-cut-off).

**The allocator.** Zeroing pages was 6% of the busiest machine. On 18 local nodes, 170 queries took 15.5 CPU s by default,
15.1 with a purge delay of 10 s and 18.0 without huge pages (one run each, shared machine), so nothing changed.

**A stale placement.** While a cluster grew, a coordinator that had lost its catalog parent asked only the former replicas of a
range. A restart now refreshes the placement first, and a delegate that is behind refuses.

## From 264 machines to 1,000
| run | build adds | result at 10 queries/s |
|---|---|---|
| 5: 25 machines, one bot of 10 million | nothing | 249 of 400 failed, and 7 of 80 at 2 queries/s |
| 6: 265 machines, no bots | a catalog tree per zone, bundled slices, the first faster scans | p50 147 ms, p99 679 ms |
| 7: 100 machines, ten bots of 10 million | streaming attribution, [one admission queue](query-admission.md), one replica per small group | p50 132 ms, p99 621 ms; 147 answers checked |
| 8: the same, after a nightly load | small log pieces cut inline | p99 528 ms before the load; 7 s queries after it, with a zone cut off |
| 9: 1,000 machines | a skip in grouped funnels, no hedges on busy nodes | p50 129 ms, p99 573 ms; 231 answers checked |

The answers of runs 5, 6 and 8 were not checked.

**The bot decided it, not the fan-out.** In run 5 the bot with a million purchases saturated its three machines, and time
decay exceeded its memory budget. Faster kernels fixed that. Two planned changes were then not built: moving other data
off a bot's machines, and ordering the first placement by machine. The balancer already empties a bot's group, and in run 9
the busiest nodes were voters (18% of a core), not bots (11%). Ten times the nodes added 13 ms to the median.

**A rare group.** Run 8's slow queries looked like slow failover. The scan logs showed one funnel taking 0.3 to 2 s of CPU on
every bot. The nightly load's corrections had given each bot a few events of another device; that group had no complete
chain, so the search visited every chain of the others. It now skips, in doubling strides, the starts whose groups are
known: 1,890 ms to 25 ms on three bots. Hedges at three levels of the tree had multiplied the cost. Benchmarks on freshly
loaded data never show this.

**Scan threads at nice 10** gave p99 479 ms against 621 ms, with equal medians (600 queries each). The next run gave 528 ms
without it, so that is noise, and compaction would outrank scans. Not adopted.

**Threads of a relay.** One node grew to 1 GB, with 49 threads. As read from the code, a log relay gets dozens of requests at
the start of an epoch, and each took a thread, with its own heap, to cut a few rows. With those cut inline, the largest
node had 375 MB instead of 896 MB at the same point of the run.

### A zone that is cut off
The guess was a storm of probes and elections. An in-memory test showed a chain of timeouts instead. A writer waited 3.3 s
for each dead voter. Worse, a stand-in was chosen from the zone that lacked a copy, so *every* segment tried four more dead
nodes for a second each until the catalog had declared the whole zone down. A client whose own node is cut off adds 3.5 s.

| in memory | 240 nodes: slowest acknowledgement | peers of the busiest node | 999 nodes: slowest | peers |
|---|---|---|---|---|
| Before | 8.1 s | 182 | 8.7 s | 569 |
| A tree per zone; relayed registrations; delegated probes; polling the other voters (not measured apart) | 6.9 s | 87 | | |
| No stand-in from a zone with two silent nodes | 4.6 s | 86 | | |
| Probing the children of a failed node at once; waiting for a busy relay | 4.3 s | 88 | 4.1 s | 187 |

From the third row on, 240 nodes lose only the leader's zone, and before that each zone in turn. On machines the slowest
acknowledgement fell from 18.4 s to 5.1 s (run 6), 7.5 s (run 8) and 6.7 s (run 9). Declaring a zone down took 23 s for 264
nodes level by level, and 11 s for 999 with the children probed at once.

**Still open: its return.** The second zone of run 9 returned at 18 queries/s, and commits stopped for 32 s with four voters'
machines at 96 to 100%. The voters' logs of that phase were not kept, so the cause is inferred: each waiting registration
retried every 50 ms and polled all voters. Relayed requests now retry once a second and do not poll. With 240 nodes waiting and no
leader, the busiest node receives 162 messages a second instead of 346. That is still linear; merging the waiting
registrations at each relay would not be. No run on machines has confirmed the change.

### Staging
| option | outcome |
|---|---|
| Larger slices | Three times fewer files at three times the loader's memory. Rejected on paper. |
| **Small files that arrive together share one synced file; a read replaces the catalog command of each slice** | About 800 slices: 65 s to 27 s (not measured apart). About 3,000 slices: 82 s. |
| Relayed requests with a timeout of 2 s | They timed out on busy parents and went to the voters: the leader had 367 sockets in run 6. |
| **Waiting 5 s, unless the parent changes** | Better on paper, but in run 9 the voters' own load caused six elections, and one reached 1,032 sockets. |

### The check
The reference takes about 25 µs of a core per event for 231 answers. Sharing it among the 1,000 machines would have held all of them
for the ten that get a bot. Forty machines of 8 cores, which divide a bot's answers among their cores, took 5 minutes, and
merging their partial checks 2 more.
