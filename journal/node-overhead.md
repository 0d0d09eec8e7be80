# What a node spends outside its scans

**Problem.** [On 300 machines](full-size-0.5.0.md), at 5 queries/s beside 47,000 live events/s, a node's other threads took 13% of its core and the
tunnel 7%, beside 37% for scans. After a night's commit the other threads took 22%. No profile existed.

**Method.** Two set-ups on tmpfs, with TLS and `--threads 1`. *Wide:* 48 nodes with 200,000 events each, and production's batches per cluster and rows per node.
A temporary switch made queries divide their scans. *Dense:* three nodes that each store 120 million events and a day of the feed, at 8 queries/s.
Other jobs kept the machine at a load of 80 to 480, so two clusters ran side by side, one with a change switched off. Each figure is one
such run of 20 to 50 s, and gives the median node; packets are means. Answers were not checked in these runs. The machine has no performance counters.

## Where it goes

| ms of CPU per second | network threads | queries' own thread | applying | flushes, merges in memory | background | splitting huge pages, cache governor |
|---|--:|--:|--:|--:|--:|--:|
| Wide, no queries | 8.7 | | 2.2 | 2.1 | 0.4 | 0.5 |
| Wide, 5 queries/s | 23 | 5.3 | 2.2 | 2.7 | 1.4 | 0.7 |
| Dense (mean) | 36 | 9.6 | 2.7 | 2.8 | 5.9 | 8.4 |

The profile is flat: outside the kernel, the allocator and copying, no function has 1%. The cost is per message, about 0.25 ms, and per wake-up. So this
reproduces 4 to 7 of production's 13 points. The rest is probably three times the data, and slower machines.

- **A request was three packets:** headers, message and an empty end of the stream. With the acknowledgements a call took eight.
- **Attempts at takeovers were 55% of all messages** while some cores were slow: 42 a second, against 11 for the scans and 20 for the feed and the catalog.
- **The wrong guess was that something grows with the cluster.** The catalog's state is persistent, and what follows from the placement is cached. Only two loops
  read all partitions or all segments, below.

## Changes

| change | gain alone |
|---|---|
| Calls use `h2` directly, and queue their headers and message together. An idle connection is no longer pinged before its next call. | 278 to 149 packets a second, and 257 to 140, together with the next row, which gives 6 of them. About 2 ms without queries, as the difference of the others' gains from the total. |
| A small epoch has one relay in each group, where it had one for each writer. | 10.4 to 5.3 messages a second without queries; 0.8 ms. |
| Splitting huge pages skips the start of the heap, which has none. | Dense: 7.6 to 11.5 ms became 4.9 to 5.6. Wide: 0.5 to 0.2 ms. |
| Periodic checks wake at common ticks. | 126 to 113 context switches a second; 0.2 ms. |
| Segment repair reads only changed segments. Reports and the delay of a swap no longer compute all statistics of each store. | 0.3 ms together. The second grows with a store's files, and was 1% of a night's samples. |
| No thread starts for a merge that is not due. | 0.2 ms, which is within the noise. |
| A waiting scan checks for a stalled pool when that is first possible, not every 25 ms. | Not measured alone. |
| **All** | Wide: 13.9 to 10.8 ms without queries. With them 36.6 to 30.5, and 35.7 to 30.4. Dense: 66 to 99 ms became 52 to 86, in the first three periods of 10 s. |

Acknowledgements took 0.15 s and visibility 0.73 to 0.75 s at the median, before and after. The tunnel's gain is unmeasured; it carries 45% fewer packets.
Large messages cost no more: a load of 20 million events took three nodes 10.5 to 11.6 s of CPU, against 11.4 to 13.3 s, in three alternating runs.
In one further wide run, 21 answers and 47 event counts equalled the reference.

## Nights

With one of the three dense nodes stopped for half of the time, 22 queries/s were held in the evening, and 192 of 1,452 failed in the night. Preparing the load and merging took
12 to 15% of each core for 30 s, and queues grew. **No scan waited more than 11 ms for its snapshot,** so production's waits were not reproduced.
Two changes follow from the code, and have tests but no measured gain:

- A load commits 30 s after enough replicas have prepared it, and an expiry abandons stragglers too. A saturated node prepares with a tenth of its core, so it is
  likely to be late, and its scans then wait. It now prepares and applies both in the stores of its share first, which are four or five of eight.
- An ordinary merge could claim the deltas that a load had replaced. It removed their masks within the budget, and held the node's only permit for merges meanwhile.

## What failed

| option | outcome |
|---|---|
| Charge only half of the log's application to the budget of flushes and merges | At 150,000 to 200,000 events/s beside queries, a store had at most 9, 11 and 16 layers, in place of 17, 20 and 22. But 0, 167 and 703 queries failed, in place of 0, 111 and 646, and visibility was worse in all three runs. Not kept. |
| One network thread | A third fewer context switches, but 9.36 to 9.33 ms. Not worth a delayed heartbeat. |
| Merge unflushed layers at a ratio of 2.5 however small they are | 0.7 ms without queries. Its cost for scans was not measured, so it was not kept. |
| An own pool for blocking jobs | Under `strace` each job took four context switches. Without it, one. Not built. |
| One relay for a small epoch of any number of writers | It read from every set of holders, and became the busiest node. A relay now takes at most three sets. |
| 300 nodes on one machine | They starved, so nothing here was measured above 48 nodes. |

Not tried: every call of `Store::snapshot` counts as a scan of the whole store towards its merges, also for a later round or a part of the store, and a merge's cost leaves
out its projections. Cached deltas are therefore probably merged too often.
