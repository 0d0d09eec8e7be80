# A cache of verified columns in place of memory maps

**Problem.** Scans trusted mapped bytes for five minutes after a checksum, so one flipped bit on a running node gave wrong sums
with status 200. Maps also brought `SIGBUS`, the limit of 65,530, and a memory limit that had to be enforced with `mincore`.

**Options.** The ten queries of `benchmarks/queries.json` on 30 million narrow events, one node with two threads, files on tmpfs.
CPU milliseconds, the median of seven alternating rounds, on a Zen machine that was heavily loaded by other work.

| design | CPU | |
|---|---|---|
| Maps, trusted (0.2.0) | 252, 277 | Wrong after damage. The engine also differs, so only parity can be claimed. |
| **Cache, verified on each fill** | 252, 299 | `read_column` and its pins take under 1% of a profile. 87% of the heap was in huge pages. |
| Copy and verify on every use (capacity 0) | 862 | The copy takes 28% of the profile, finding the pages 12%, the checksum 8%. |
| Maps, verified on every use | about +25% | Estimated from that 8%; not built. A page can still be evicted and reread between check and use. |

The first round after a restart took 421 and 799 ms, against 347 and 369 with maps: each column is copied once.

**Pins.** A reader keeps every column that it has read, and borrowed views live as long as the reader. The scan opens one per
unit, so `Block`, `Section` and `PackedColumn` stayed as they were. A slot refers weakly to its value, so eviction needs no
knowledge of readers. Rejected on paper: a thread-local scope of pins, which is unsound if a view escapes; and an anonymous
mapping per run, whose sparse columns would waste huge pages.

**Eviction** was first random with a second chance; [see below](#when-the-cache-is-full).
Merges, scrubs and exports insert nothing. They keep the previous chunk's reader alive instead, so a dictionary is read once.

**The page cache** is left to the kernel unless the limit is explicit. Its copy is clean and used once, so it is reclaimed first,
and it makes restarts warm. Direct I/O would lose that, and needs aligned columns.

**Descriptors.** Readers keep at most a quarter of the process's limit open. The others reopen their file for each read, and get a
descriptor just before it is unlinked.

**Wrong guess.** The test that damages a running node first timed out waiting for the repair: the answers were right, but with every
column cached nothing read the disk, and the scrub was twelve hours away. Scrubs now run at about 2 MB/s per node, and damage
found anywhere scrubs the whole dataset on that node.

## Late events

A late event verified a whole timestamp column. Format 3 has a checksum per 16 KB page, so one search reads about ten pages. At 750
late events a second that is still too much for a small machine, so a section builds a Bloom filter of (user, timestamp) once
its searches have cost as much as reading it. The filter covers only the times that late events have: two days of thirty take
0.13 bytes per stored event. A stored filter was rejected, because the writer cannot know how late events will be.

Two failures. Cached pages of single searches evicted the filters, so those pages are not cached. Then, with 160 million events
under a 400 MB limit, ingesting 5 million read 20 GB in 113 CPU seconds: large epochs chose whole columns by their total rows,
though 95% were not late, and scans evicted the filters. Filters now apply before that choice, and are evicted last.
The same ingest then read 3.3 GB in 28 CPU seconds.

## Under a tight limit

`measure_memory.py` with 160 million events (1.58 GB), four threads and a limit of 400 MB. One run on a heavily loaded machine; memory
is the heap and the page cache together.

| phase | median | peak | |
|---|---|---|---|
| Load | 341 MB | 445 MB | |
| Each query twice | 436 MB | 456 MB | 390 MB/s, where `dd` reads 1,350. After a restart the heap stayed at 316 MB. |
| Live ingest at 1.1 million events/s; nightly load | 628; 649 MB | 706 MB | |

**The limit was missed at this size** ([since fixed](memory-limit.md#a-small-limit-with-the-column-cache)), with the cache at its floor, so the excess is the rest of the heap. Turning off huge pages saved
only 20 MB. Scans from disk are far from the disk's rate: each column is one synchronous read, and nothing reads ahead. Neither was
measured at the 1 GB of the earlier design.

## When the cache is full

On 4 GB machines the used columns of a node's three replicas take 2.2 GB, and the cache had 1.8 to 2.6. A night's swap made each of 60
nodes read 20 GB to write 4.

**Eviction.** Each eviction takes the worst of 16 random entries ([now 64](cache-misses.md#eviction)): first the stale ones, by their distance from the node's share; then
the newest of those used once; then the oldest of the rest. An entry is stale once readers have used four capacities since. A loop over
1.1 times the capacity misses 17% (the optimum is 9%, the test of the second chance allowed 36%), and one over twice the capacity under
65% (optimum 50%, LRU all). The cost is that a new loop of half the capacity needs eight passes to replace an old one. Counts that
halve periodically were rejected on paper: any period near the length of a loop turns them into LRU.

**Warm-up.** Passes cache the used columns outward from the share, and may evict only what is more distant. The first version stopped
whenever the cache was full, so it never repaired a gap near the share. A merge's output was first cached like any new entry, and so
evicted itself; it now outranks the columns that it replaces. The ids of the used columns are stored. With queries at 2/s from four
seconds after a restart of 60 machines, the slowest took 3.1 s in the first four seconds, 1.5 s in the next four, and then 0.8 s. Without
that file it was 15.5 s.

**The governor chased its tail.** The capacity was the cache's size plus the free memory. But the allocator returns little of what
random evictions free: one trace shows the cache falling from 2,474 to 1,984 MB for 85 MB less resident memory, after which the warm-up
read it all again. Filling only the lowest capacity of the last minute did not stop that. A dead band of a sixteenth of the limit did,
and the capacity then stayed at 2.6 to 2.7 GB with no reads. An arena for the columns would also save the allocator's rounding, about
12%; it was not built.

**Reading ahead.** After two misses in nearby blocks, a reader advises the kernel of its own columns in the next four. A restarted node
caches 2.0 GB in 7 s, which is no faster than scans read before, because it is bound by its one core: of the process's CPU, a third
clears fresh pages and most of the rest is the page cache. `dd` with direct I/O reads 2 to 3 GB/s there in requests of 1 MB, and 750 MB/s
in those of 64 KB. Direct I/O might halve the CPU, but would need its own threads to overlap with a scan. Not built.

**Masks.** With the thrashing gone, a night at 5.5 queries/s still failed 140 of 2,888, from the moment of the expiry. Its mask covers every
section, and made the mix about 30% more costly on one node. A scan now ignores a mask whose rows all precede its time range.
A first night at 6/s on 36 machines then had no failure, with a p99 of 7.9 s and a maximum of 8.4 s.

**The swap is still the weak phase.** In that night the machines were 10% idle, and a profile gave scans 38% of a core, the merge and the
warm-up 29%, and the kernel's reclaim 8%. The merge's heap moved the capacity between 2.1 and 2.5 GB, and left 220 MB available. Two changes
followed: the cache now shrinks at a tenth of the machine's memory, not a sixteenth, and is not refilled for 40 s after that. Their effect
is unknown. The only night with them was that cluster's second, and was not seen to its end. After 11 minutes, against 7 for the whole first
one, three sampled nodes had read 55 to 59 GB and had caches of 1.9 to 2.1 GB. Its feed consisted of duplicates, as did that of the
night that failed above, so the masks may not be all of the difference between those two either.
