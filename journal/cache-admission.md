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

**Result.** The analyst mix on a restarted node with the evening's 111 million wide events, 667 per user. The load average was 60 to 200 on 32 cores, and the cache's size varied
between runs, so the bytes say more than the times. All answers were equal.

| `--memory-limit` | cache in MB | MB read by 150 queries: before; after | ns per event: before; after |
|---|--:|--:|--:|
| 2,360 MB, three seeds | 970 to 1,060 | 1,049, 831, 954; 960, 343, 680 | 0.51, 0.56, 0.61; 0.55, 0.55, 0.55 |
| 2,000 MB | 770 to 840 | 6,067, 7,005; 6,476, 1,672, 1,541 | 0.80, 0.87; 0.78, 0.59, 0.71 |
| 1,700 MB | 600 to 610 | 11,858, 11,259; 13,146, 9,725 | 1.06, 0.96; 0.98, 0.93 |

The policy gains where the working set almost fits, and **nothing measurable where a third is missing**, although the replay had promised a tenth. Half-lives of 4 and 16
capacities, and stale times of 8 and 16, were within the noise. [More memory](heap-meter.md) gained more.
