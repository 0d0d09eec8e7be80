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
| In an overload, 44 calls in a minute failed with "has not applied the snapshot yet". Lagging replicas are also what the status counted: no node was declared down. | Applying the log shared a token bucket and four threads with flushes. A flush that built projections overdrew it, every apply then paused for up to 3 s, and the failovers made the overload worse. | Reading and applying the log have their own threads and bucket, and are charged to both. | No such failure in any later run. |
| The warm-up read 40 to 100 MB/s in a steady evening. | The cache's capacity crept back to the most that it had ever held, which was before projections took 1 GB. So every 40 s it read 600 MB, and evicted them. | It regains only what fitted before the latest shortage. | The capacity stays within 0.1 GB of the content, where it was 0.5 GB above. |
| Some passes claimed to have cached 3 GB in 1.5 GB. | The capacity had shrunk during the pass, which then evicted its own columns. | A pass stops at the current capacity. | No such pass since. |
| A takeover or hedge took up to 5 s, and 4 times the CPU per hash of an own scan. | It built the projections of users that the helper never scans again. | [Scans no longer build](projections.md), helpers offer only projected users, and a scan that lacks some is no sample of speed. | At most 0.4 s, and under 1.2 times. |
| A call was discarded for counting a range twice. | A scan that gave up hashes while it waited, and again while it ran, released the first ones again. The check of the tiling caught it. | The table of scans keeps the remaining ranges. | Twice in 540 queries before, never since. |
| A restarted node stalled queries for ten seconds. | It got its share at once. | It tells the admitting node that it is cold, until it has applied the log and warmed up. That takes 8 to 19 s. | Not measured alone. |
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

Once a load has replaced the day's live events, their masks make a scan 1.6 times as costly, until the deltas are merged. That takes a node about six
seconds of CPU. Three nodes had that to spare, and were back to normal within a minute. The other three were saturated by the costlier
scans, so the merge got the guaranteed tenth, at a niceness below that of the warm-up, which was following every move of the shares.
Those nodes refused 30% of 8 queries/s for the eight minutes that the run went on.

- The stores of a node's share now merge first, and outside the budget. Work that makes queries cheaper must not yield to them.
- The warm-up is in the budget, and goes beyond the share every 10 s divided by the spare share of the cores.

## What failed

- **Projections that yield memory to the column cache** (commit `d7d570b7`). With a zone down, both do not fit. On paper a cached byte saves seven times as much as a
  projected one, so a node whose cache displaced 60 MB/s evicted an eighth of its projections. In a rolling restart at 5.25 queries/s, 47 of 639 queries then
  failed, and it prolonged the night above. Scans had waited only about a second for the disk in all, while a scan without its projection took 0.32 s in place of 0.09 s. The
  estimate holds only for a cache that thrashes, which never happened.
- **Wrong guess: hedges were the 0.2 s.** In a steady evening they are under 1% of the scans' CPU, and takeovers are useful work. The runtime's threads take 5 to 8% of a core,
  with no function above 0.4%.

## Not measured

Six nodes form two disjoint groups, so two changes for scattered partitions ran only in tests. The warm-up's margins stay within partitions of the same replicas, since
adjacent ones have other peers. And an idle helper takes uncached users after 0.5 s, because a cache of 1.5 shares holds few of any straggler's.
