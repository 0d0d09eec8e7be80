# Checking a benchmark's answers

**Problem.** A run must compare sampled answers, and the event count of every snapshot that it read, with the reference.
The data may be billions of events, the driver has only URLs, and one dataset serves many runs, each of which adds
live events. The alternatives below were rejected on paper; only the chosen design was measured.

**What the dataset holds.** Every event is a function of the generator's parameters and an index, so the parameters, a
count of live batches and the sizes of the nightly files describe the dataset. A local file would tie those to one
machine and directory, so they are stored in the cluster, in a second dataset. Starting every run's feed at batch 0
needs no record at all, but every run after the first would then measure only the path that drops duplicates. Batches
are reserved in the record before they are sent, so a killed run leaves a range that the next one simply sends again.

**Event counts.** One pinned count query for each snapshot would add load to what is being measured. Instead the count
that each response already reports is checked, which also covers every single query rather than every snapshot, and one
real count query follows the run. Counting each snapshot separately in the reference is events times snapshots; it
reports the events that each commit added instead, and the driver sums those.

**Memory, at first.** The history is generated by shard of users. Live batches and nightly parts mix all users, so they are
regenerated in passes that each keep about 100 million rows. Batches that no snapshot separates become one commit.

**Cost.** 21 answers over 60 million events took 145 to 150 CPU seconds, or 12 to 13 s on 32 shared cores, with a peak
of 4.5 GB. That is 2.4 µs an event, about 100 times what the cluster spent on the same 21 queries. With 18 million live
events more, the peak was 7.4 GB.

**On 300 machines** that design took a quarter of the run's cost ([the bug](bugs/bug-shard-check-draws-whole-feed.md)). The table has part 7 of 300,
and part 200 with the purchasing bot, of 37.5 billion events, 4.3 billion live ones and a nightly file of 1.25 billion. The evidence was synthetic: 18 answers
of nine shapes and 1,976 snapshots. Each ran once, on one thread of a machine that was overloaded several times, which inflates CPU times.

| CPU seconds; peak memory | part 7 | part 200 | the bot's shard alone | one other shard alone |
|---|---|---|---|---|
| Before | 851; 3.9 GB | 908; 6.1 GB | | 324 |
| Shards of consecutive users, stored positions, smaller rows in the reference | 397; 0.6 GB | 447; 3.1 GB | 123; 2.8 GB | 62 to 63 (three runs) |
| Also seeds mixed outside the loop, and less slack in the reference | 349; 0.6 GB | 397; 2.4 GB | 94; 2.1 GB | 39 to 41 (three runs) |

- A shard took every n-th rank, so only the whole draw told a row's shard: six hashes, a binary search and a division. Consecutive ranks are a range of one
  random number, so a bitmap over its highest bits rejects most rows after four hashes. The parts of the history, and every event, are unchanged.
- That leaves 7 ns per row of the feed, or a ninth of a part. No machine can skip rows altogether unless the feed is generated by shard, which would change the data. The rest
  is the reference, at 2 µs per own event.
- I expected the compiler to hoist the hashes of the seed out of the loop. It did not, which cost 23 s.
- The kept rows were one batch per shard and 1,000 live batches, each with its own dictionaries. A pass now keeps 8 bytes per row, and generates a shard's rows when it needs them.
- An event took 181 bytes in the reference, and now takes 117: 53 in its batch, 40 as a version and 24 in a query. Time decay adds about 70 for a bot. An empty `BTreeMap`
  keeps its node after `retain`, which every replaced row paid for.

**The check can fail.** A test adds one foreign event to the dataset; both the event count and the final count differ.
