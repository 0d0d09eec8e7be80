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

## A topic that reuses its offsets

A recreated topic that had grown past the stored offset lost its first messages without a word. Each fault of this section
was found by reading librdkafka, and then reproduced against its built-in broker before the fix.

| option | outcome |
|---|---|
| Store the topic's id | The Rust binding does not expose it, old brokers have none, and a truncated log keeps it. |
| **Store a checksum of the last message, and read that message again** | Chosen. It covers both, and another cluster with the same topic name. It proves nothing if retention or compaction has removed that message. Transaction markers need more (`bugs/bug-kafka-marker-hides-recreated-topic.md`). |

The checksums are the offsets of a second source, so snapshots, backups and the catalog's checkpoint needed no change.

Checking only at the start was not enough. Under a running consumer librdkafka takes the new topic's id and goes on at its old
offsets, which its source marks as unfinished. It says so only in a debug line, which the consumer now watches for. A
reconnection or a pause also repeats the check, on a new client: the old one's positions may be ahead of what was read.

## Throughput

A profile is flat: about 2 µs of CPU per message, over librdkafka, copying, parsing and page faults. So the partitions are
divided among workers, each with its own client and its own commits. Ten million messages of 100 bytes in 64 partitions went
from the built-in broker into three nodes, three times each in alternation, including start-up and visibility. The machine's
32 cores had a load of 118 to 188 from other work, so only the ratios mean much:

| workers | reading overlaps parsing and committing | million messages per second |
|---|---|---|
| 1 | no | 0.26, 0.28, 0.32 |
| 1 | yes | 0.35, 0.41, 0.52 |
| 8 | no | 0.61, 0.61, 1.06 |
| **8** | **yes** | 0.73, 0.79, 1.19 |

With a load of 75 to 103 and a raised priority, eight workers without the overlap reached 0.98, 1.24 and 1.49. A later run with eight
workers, at a load of 39 to 76, reached 1.1 to 2.2, which is 0.5 to 0.6 million messages per CPU second.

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

Its ten retries can all fall within two seconds of throttling, its timeout covers a whole upload, and its paths cannot hold
`//`. A client of our own would have had to repeat its handling of endpoints, credentials and encryption, so a thin HTTP layer
below it changes the timeout and escapes the empty segments. The first version of that layer sent uploads down the path for
downloads: the library's `is_empty` returns the opposite for the body of a `PUT`.
