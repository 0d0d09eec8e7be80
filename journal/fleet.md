# Hundreds of machines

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

## The runs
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
showed this. Cutting off a zone still delayed a commit by 18 s. The cause was not found; 24 partitions had not yet
recovered from the preceding fault a few seconds earlier.

**The allocator.** Zeroing pages was 6% of the busiest machine. On 18 local nodes, 170 queries took 15.5 CPU s by default,
15.1 with a purge delay of 10 s and 18.0 without huge pages (one run each, shared machine), so nothing changed.

**A stale placement.** While a cluster grew, a coordinator that had lost its catalog parent asked only the former replicas of a
range. A restart now refreshes the placement first, and a delegate that is behind refuses.

## Why 1,000 machines were not run
Run 2 showed that a bot of 2.7 million events already saturates a one-core machine at 10 queries/s, and the full test has
bots of 10 million. The large run could be afforded once. Before it:

1. Make a heavy user cheaper per query, or give its group machines with no other node.
2. Refuse a query once, at the coordinator, instead of on any of thousands of nodes.
3. Sync staged slices in groups. Staging took 24 s for 300 slices and 65 s for 800, with the CPU about 40% busy.
4. Explain the 18 s without commits after a zone is cut off, and send registrations through the tree.
5. Allow for the check: about 2 CPU hours for 3 billion events and a dozen answers.
