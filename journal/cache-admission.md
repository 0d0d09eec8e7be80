# A cache that remembers reuse

**Problem.** The count of uses died with an entry, so an evicted hot column returned as the first victim. Summaries [never left](bugs/bug-unused-summaries-keep-the-cache.md), and
new runs [outranked the serving ones](bugs/bug-new-runs-displace-serving-columns.md). [Replayed traces](cache-misses.md#eviction) had favoured a policy in which a slot remembers its reuse.

**Design.** Each use adds to a score that halves while readers use eight capacities. The slot keeps it in 8 bytes, as the time at which it is 1. A loaded value waits in a queue of a
32nd of the cache, and then stays only if its score *without that load* beats those of its victims.

- Comparing the score with the load would be LRU in a loop: the newest entry has the highest score, and the next one to be used the lowest.
- Without the queue, each unit of a scan would read a rejected column again.
- Uses within a quarter of the capacity count in proportion, since the units of one scan say nothing about the next query.
- A costly value, such as a mapping, counts 16 times from its second use. By its cost a mapping is worth 50 reads, but most are used once.
- Entries still go stale after four capacities. By their scores alone, the columns of an old share would resist the warm-up for 40.
- Two heaps would find the exact victim, but each pass of the warm-up changes every priority. Samples of 64 stayed.
