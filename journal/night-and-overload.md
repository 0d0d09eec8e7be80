# What a busy node spends beside its scans

**Problem.** [The first rehearsal](production-day.md) failed the evening and the night. An answer cost 0.94 s where its scans cost 0.73 s, the
critical path had 0.16 s of failover without a failure, and one node's partitions showed as under-replicated.

**Method.** Six one-core nodes with 4 GB and 125 million events per core, on tmpfs, driven by the steps of `measure_production.py`, with `perf`
and the debug record of every scan. The machine was a virtual Xeon whose other cores ran compilers. The same scan cost 1.5 times what it had
in that rehearsal, so rates compare only within this entry. Each figure is one run of 35 to 130 s unless stated, and its answers were not checked. A build took
nine minutes, so most builds had several changes, and the gain of one is then the counter that it alone moves.

## Causes

| observation | cause | change | effect |
|---|---|---|---|
| In an overload, 44 calls in a minute failed with "has not applied the snapshot yet". Lagging replicas are also what the status counted: no node was declared down. | Applying the log shared a token bucket and four threads with flushes. A flush that built projections overdrew it, every apply then paused for up to 3 s, and the failovers made the overload worse. | Reading and applying the log have their own threads and bucket, and are charged to both. | None in a steady evening, and two in four minutes of a worse overload. |
| The warm-up read 40 to 100 MB/s in a steady evening. | The cache's capacity crept back to the most that it had ever held, which was before projections took 1 GB. So every 40 s it read 600 MB, and evicted them. | It regains only what fitted before the latest shortage. | The capacity stays within 0.1 GB of the content, where it was 0.5 GB above. |
| Some passes claimed to have cached 3 GB in 1.5 GB. | The capacity had shrunk during the pass, which then evicted its own columns. | A pass stops at the current capacity. | No such pass since. |
| A takeover or hedge took up to 5 s, and 4 times the CPU per hash of an own scan. | It built the projections of users that the helper never scans again. | [Scans no longer build](projections.md), helpers offer only projected users, and a scan that lacks some is no sample of speed. | In an evening at most 0.4 s, and about 1.3 times. |
| A call was discarded for counting a range twice. | A scan that gave up hashes while it waited, and again while it ran, released the first ones again. The check of the tiling caught it. | The table of scans keeps the remaining ranges. | Twice in 540 queries before, never since. |
| A restarted node stalled queries for ten seconds. | It got its share at once. | It tells the admitting node that it is cold, until it has applied the log and warmed up. That takes 8 to 19 s. | Not measured alone; see the runs below. |
| Machines with 2.6 GB resident had 430 MB available. | See below. | | |

## Memory that nothing counted

On the 300 machines `Inactive(anon)` exceeded `AnonPages` by 700 MB. The allocator returns pieces of 64 KB from huge pages, and the kernel only queues
such a page for splitting, which it does when it has little else to reclaim. Until then the pieces are neither resident nor available. So a
node that reported a peak of 3.4 GB held about 4.2 GB, and where the machine's memory was the limit, evicting from the cache freed nothing.

| option | outcome |
|---|---|
| Count those pages as available | Rejected on paper: the kernel first evicts the page cache, the executable included. |
| No huge pages; return only whole ones | Rejected on paper: scans touch a gigabyte sparsely; the heap [grows by half](memory-limit.md). |
| **`MADV_COLD` over the arenas, every 5 s** | It splits exactly the partly mapped pages, at 0.4 ms each. The six nodes had 5,060 such pages, and now have 22. It takes 0.7% of a core. |

Whether this lost the five machines of [the production test](production-test.md) is still unknown.

## The night

Once a load has replaced the day's live events, their masks make a scan 1.6 times as costly, until the deltas are merged. That takes a node an estimated six
seconds of CPU. Three nodes had that to spare, and were back to normal within a minute. The other three were saturated by the costlier
scans, so the merge got the guaranteed tenth, at a niceness below that of the warm-up, which was following every move of the shares.
The cluster refused 30% of 8 queries/s in that run of ten minutes.

- The stores of a node's share now merge first, and outside the budget. Work that makes queries cheaper must not yield to them.
- The warm-up is in the budget, and goes beyond the share every 10 s divided by the spare share of the cores.

**The gain of both is unmeasured.** Their one night ran while compilers shared the nodes' cores, and refused 34% from its first seconds, before the load committed.

## Runs

The machine's speed varied by up to 1.8 times between runs, so each row has the scan CPU of a query over 831 million events. From the third row on, the builds
also have cheaper scans and [projections that are built in the background](projections.md).

| build | phase | rate | failed | p99 | scan CPU |
|---|---|---|---|---|---|
| `dc7a2194`, beside a compiler | evening | 6/s | 64 of 200 | miss | 0.93 s |
| The first rows of the causes, and the cold node | evening; rolling restart | 4/s; 2.8/s | 0 of 241; 21 of 353 | 9.7 s; miss | 0.80; 1.08 s |
| Scans that do not build | evening; rolling restart | 7/s; 4.2/s | 0 of 308; 1 of 536 | 1.5 s; 17 s | 0.60; 0.80 s |
| All causes, and the yielding projections below | evening | 9/s | 0 of 554 | 1.9 s | 0.47 s |
| The final one, beside compilers, during the base swaps | full feed, with the leader killed and a zone paused | 3.3/s | 78 of 322 | miss | 1.10 s |
| The same | a voter destroyed, and its repair | 3.5/s | 181 of 1,420 | miss | 0.80 s |
| The same | five nodes, after the repair | 5/s | 0 of 229 | 3.1 s | 0.67 s |

In the fourth row the nodes used 0.56 s per answer. The full feed alone made no scan costlier, and took 6% of a core more.

**No fault phase was held.** In a group of three, the loss of one node gives the others 1.5 shares, as the loss of a zone does in any cluster. A share's columns take
about 1.0 GB, the projections up to 0.9 GB, and the cache had 1.3 GB. Those two nodes took 0.94 s of CPU for the whole hash space, where the other three took 0.57 s in the same
minutes. Only 0.05 s of that was reading. The rest is probably values that scans derive and cache, such as the summaries of paths: that shape grew most. It was not profiled.

Not tried: evict only the projections outside the share when that does not fit; keep derived values longer than columns; count their computation as disk time, so that shares
follow it.

## What failed

- **Projections that yield memory to the column cache** (commit `d7d570b7`). With a zone down, both do not fit. On paper a cached byte saves seven times as much as a
  projected one, so a node whose cache displaced 60 MB/s evicted an eighth of its projections. In a rolling restart at 5.25 queries/s, 47 of 639 queries then
  failed, and it prolonged the night above. Scans had waited only about a second for the disk in all, while a scan without its projection took 0.32 s in place of 0.09 s. The
  estimate holds only for a cache that thrashes, and the threshold was far below that.
- **Wrong guess: hedges were the 0.2 s.** In a steady evening they are under 1% of the scans' CPU, and takeovers are useful work. The runtime's threads take 5 to 8% of a core,
  with no function above 0.4%.

## Not measured

The phases `zone`, `slow` and `pause` and an overloading feed were not run. Six nodes form two disjoint groups, so they show nothing of scattered partitions, and that was the costliest gap.

On 300 machines, commit `7bc06cb9` answered 3.1 of 12 queries/s. The machines were 24% idle, read 75 MB/s with a cache of 1.3 GB, and kept building projections. The
supposed cause is that each node scanned ever other users. These changes followed together, and none was measured alone:

- That build let an idle helper take uncached users after 0.5 s, which had run only in tests and on the six nodes. In an overload every scan is that late. It was removed.
- A node whose share just misses its cache no longer offers all that it stores.
- Missed projections are built only in the share, and speculative ones only in its first margin.
- Among 300 speeds some change all the time, and each change moved every share within 0.3 s. That interval now grows to 0.15 s per member.
