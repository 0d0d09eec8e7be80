# The log of live batches

**Problem.** A batch holds random users. Sending it to its partitions costs a message and an fsync per node. The targets
are 1.5 to 5 million events/s with three replicas, 1,500 small batches a second, and visibility within 3 s.

**Design.** A writer groups batches for up to 10 ms, sorts them by user hash into one segment, syncs it on three nodes and
commits it in the catalog. Each store pulls its hash range once per epoch. [The live feed in a large cluster](live-feed-at-scale.md)
has what replaced those pulls.

**Roofline.** Storage spends about 70 ns per event on the slice, once, and 430 ns per replica to apply, merge and flush
(`write-path.md`). That is 1.4 µs per event, or 23 million events/s on 32 cores before parsing, HTTP and the kernel. A
closed loop of 128 batches of 1,000 events is bounded sooner, by latency: 6.4 to 7.1 million/s at 20 to 18 ms.

**Method.** `userseq cluster start --nodes 3`, then `userseq bench ingest`, on one 32-core virtual machine that other
jobs kept at the load shown. The driver runs there too. Data on ext4, 2 queries/s (1 with the small batches).

| Run | Load | Events/s | Acknowledged p99 | Visible p99 |
|---|---|---|---|---|
| Arrow, 80 million events, three runs | 22-40 | 3.3, 5.8, 5.4 million | 124, 67, 74 ms | 1.5, 1.3, 1.3 s |
| Arrow, NDJSON, CSV, Parquet in turn, 35 million each | 60-115 | 1.8, 1.8, 2.7, 2.4 million | 155-222 ms | 1.3-1.4 s |
| NDJSON, batches of 10 events, three runs | 22-31 | 11,200, 11,200, 10,600 batches | 21, 17, 23 ms | 1.1 s |

The Arrow runs last 14 to 24 s and end before most flushes, so they are bursts. The second row includes flushes and merges;
a node used 1.1 µs of CPU per event, counting its queries and a history load, and the answers matched the reference.

## What was tried

| Change | Gain alone |
|---|---|
| Do not cut a segment by partition when every node stores every partition; verify a file once for all partitions; write the local copy without RPC | Three alternating runs of 30 million events on tmpfs: log 923, 926, 912 to 885, 887, 888 MB; user CPU per node 14.8, 14.7, 14.4 to 14.4, 14.0, 13.8 s. The rates (3.2, 3.4, 5.5 against 5.7, 5.8, 5.3 million/s) followed the machine's load. |
| Map a new segment instead of keeping its buffer for two epochs | Peak resident memory 2.4-3.1 to 2.1-2.4 GB, in runs that were not alternated. |
| Only a few replica groups write; other nodes forward | Not timed. Nine nodes use at most three leases at a low rate, and a replica then asks one set of holders. |

**The wrong guess** was that 16 dictionaries per segment were most of its 31 bytes per event. They were 4%. The test data
had about one event per user, so the user's hash and id are the likelier cause.

## Silent nodes

The first version treated a slow peer like any failed call, after the 5 s RPC timeout. Killed nodes were harmless, since a
refused connection fails at once; paused ones were not.

| Fault | Before | Cause | Now |
|---|---|---|---|
| One of three nodes paused | Writes stalled for 5.0 s. | With no stand-in left, the writer waited for the third copy. | It goes on with two after 1 s. With the leader paused, writes resume after 1.4 to 2.5 s. |
| A holder behind a one-way partition | Every segment would wait 1 s for its stand-in (found by reading). | The losing write was dropped, so the node was never suspected. | An overdue node is suspected, and its write continues so that a late answer clears it. |
| A zone of six nodes paused | Visibility reached 12 s in the promise check. | A pull waited out the timeout before it asked the next holder. | Pulls race the next holder after 0.5 s. |

Abandoning a slow pull, rather than racing it, was rejected: if the only live holder always needs longer than the delay,
the replica never progresses.

## Bugs

- **Leaked segments** (found by the simulation). A failed segment becomes garbage only when its lease commits a later one
  or closes. If the client failed over, neither happened. An idle writer now closes such a lease.
- **Copies in one zone** (found by reading). When the other zones refused a segment, its stand-ins could all be in the
  writer's zone. A cluster of three zones now needs two.
- **Reused names** (found by reading). A quorum override can reissue a lease id. A holder that still had the old segment 0
  would have acknowledged the new one without storing it. Segment numbers now start at a random offset.
- **Suspicion outlived a restart** (found by reading), so segments had two copies for 10 s after the third node was back.
