# Exactly-once consumption, and loads from object storage

## Problem

A consumer can die between the commit of a batch and the commit of its offsets, and a paused one can wake after another
has taken over. Duplicate removal hides most repetitions, but not all: a repeated message brings back an erased user.

## Options for the offsets

Only the last was built; the others were rejected on paper.

| option | why not |
|---|---|
| Offsets in Kafka's consumer group | Two commits, so at least once. |
| An idempotency key per offset range | A restarted consumer cuts its batches elsewhere, and keys expire after an hour. |
| A fencing token per partition, plus offsets | Needs a second command and an owner, and gives nothing that the comparison below does not. |
| **Compare-and-set of the offsets inside `CommitSegments`** | Chosen. |

A batch whose offsets conflict is voided like one that repeats an idempotency key, so replicas needed no change, and it
does not fail the other batches of its group commit. Its reply is sequence 0, which the key table stores like any other,
so a retry gets the same answer. The cost is that the loser has already replicated its segment.

Since any assignment of partitions is safe, the consumer uses no consumer group, and has no rebalancing to get wrong.

A test that only counts events passes without the comparison, because duplicates are removed. The tests therefore give
competing batches different users, and erase the events before a paused consumer resumes.

Identical messages without an `event_id` all get occurrence 0. Numbering them per batch, as HTTP batches are, would make
the result depend on where batches happen to be cut. An id made from the offset would keep the nightly load from
replacing the live copy.

One consumer read 1.2 million messages of about 110 bytes from librdkafka's built-in broker into three nodes over TLS,
on a shared machine (32 cores, load above 100), three times each in alternation, including start-up and visibility:

| `fetch.queue.backoff.ms` | seconds | messages per second |
|---|---|---|
| 1000, the library's default | 6.5 to 7.7 | 160,000 to 190,000 |
| **10** | 2.8 to 3.1 | 390,000 to 420,000 |

librdkafka is compiled from C, so it is behind the Cargo feature `kafka`.

## Objects

A node copies an object to an unnamed file and maps it, instead of reading Parquet by ranges. A load reads every column
anyway, the readers of all four formats stay synchronous and shared with local files, and a crash leaves no user data
behind. The cost is one local write of the object, and no parallelism within one object.

13.2 million events in four Parquet objects (154 MB), from SeaweedFS on loopback into three nodes over TLS, took 0.97 to
1.44 s; the same files from a local directory took 1.02 to 1.40 s (three times each in alternation, shared machine).

That measurement found that a large export failed over TLS: empty chunks became empty HTTP/2 frames, of which a client
accepts 100 per connection. A first regression test looked for empty chunks and passed without the fix, because the
client never delivers them.

object_store asks the link-local metadata address for credentials when it finds none. `userseq-s3` refuses instead.
