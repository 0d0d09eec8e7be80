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

**Memory.** The history is generated by shard of users. Live batches and nightly parts mix all users, so they are
regenerated in passes that each keep about 100 million rows. Batches that no snapshot separates become one commit.

**Cost.** 21 answers over 60 million events took 145 to 150 CPU seconds, or 12 to 13 s on 32 shared cores, with a peak
of 4.5 GB. That is 2.4 µs an event, about 100 times what the cluster spent on the same 21 queries. With 18 million live
events more, the peak was 7.4 GB.

**The check can fail.** A test adds one foreign event to the dataset; both the event count and the final count differ.
