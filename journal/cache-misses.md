# Scans under a cache that is too small

**Problem.** With a limit of 12 GB the analyst mix cost 0.76 ns per event on wide logs with 667 events per user. With production's memory, 2.36 GB for 111 million
events, it cost 1.40, and 3.74 with 20 events per user. Most shapes were then slower than in 0.4.0. [The regression that one run had
suggested](section-summaries.md#result) was real, and its cause is not in the searches: the mix uses about 850 MB of columns, and projections leave the cache less than that.

**Method.** A node loaded the data and took a day of the feed. A program that links only storage and the engine then opened its 16 stores, with two layers each, one
thread and a fixed cache. Files were on tmpfs, so a miss costs CPU only. The machine ran compilers at a load average of 70 to 130, so the builds ran time-sliced
on one core, query by query, and only figures of one row compare. All builds gave the same bits. *Wide* has 105 million events, 667 per user and a purchase rate
of 0.017. *Tiny* has 69 million and 20 per user. Figures are CPU ns per stored event. Projections were built between queries, untimed.

| wide, before the changes; cache in MB | 900 | 700 | 500 |
|---|--:|--:|--:|
| analyst mix, in separate runs | 0.41 | 0.86 | 1.80 |

## Result

The means of 70 queries after the first 30, before and after, for three seeds that were not tuned on:

| mix | data | cache | seed 21 | seed 22 | seed 23 |
|---|---|--:|--:|--:|--:|
| analyst | wide | 600 MB | 1.14, 0.79 | 1.15, 0.82 | 1.18, 0.87 |
| analyst | tiny | 400 MB | 1.90, 1.11 | 2.14, 1.17 | 1.87, 1.21 |
| analyst | wide | 2,000 MB | 0.456, 0.472 | 0.480, 0.494 | 0.558, 0.573 |
| random | wide | 800 MB | 3.23, 2.80 | 4.39, 4.07 | 3.62, 3.28 |
| random | tiny | 500 MB | 7.16, 6.53 | 8.39, 7.85 | 7.73, 7.21 |

The worst random query changed by 5% at most. With seed 22, one or two random queries failed in both builds, probably at the program's limit of 1.2 GB for scans. Narrow data
was not measured.

With a large cache the difference is the time samples, which are now built after the first 30 queries. **The random mix misses its target of half the cost by far.**

## What each change gained

Each row is one pair of runs, on top of the rows above it.

| change | queries | before | after |
|---|---|--:|--:|
| Run-length and per-user layouts are expanded with one vector store per span | analyst, wide, 700 MB | 1.02 | 0.94 |
| Reads do not clear their buffer | the same | 0.940 | 0.925 |
| Time samples are built at the eighth request, not the first | the same | 0.93 | 0.84 |
| | its funnels of three; four steps | 0.88; 1.10 | 0.57; 0.63 |
| Entry dictionaries at the sixth request, not the second | the first 30 queries, wide, 800 MB | 1.51 | 1.34 |
| | the later ones; the random mix | 0.632; 2.36 | 0.628; 2.37 |
| A boolean takes two bits of a hashed key, and no table | four funnels by a boolean, tiny | 38; 41; 40; 17.1 | 32; 37; 34; 16.7 |
| Evictions choose among 64 entries, not 16, and the merges of users outlast columns | analyst, wide, 600 MB; tiny, 400 MB | 1.22; 2.02 | 1.14; 1.57 |
| A projection looks up its exact times by page, unless the columns are cached | the same | 0.86; 1.21 | 0.79; 1.11 |
| | their reach | 0.79; 1.20 | 0.49; 0.73 |

**Costs.** With a large cache, funnels and retention search without samples seven times, unless a warm-up has built them. A lookup by page makes about
three synchronous reads of 16 KB for each row, which was not timed on a disk. Every sixteenth lookup of a section loads its columns instead. The larger
sample gains by evicting new entries more reliably, so a new workload replaces an old one at a higher cost: the test's new loop of 500 entries takes 3,287 loads, and
its bound was raised from 2,500 to 3,500.

## Eviction

Traces of the cache's uses, with the measured cost of each miss, were replayed under other policies. The table has the cost of all misses against the old policy.

| policy | wide, 700 MB | tiny, 450 MB | random mix, wide, 600 MB |
|---|--:|--:|--:|
| Samples of 64 entries | 0.90 | 0.91 | 0.96 |
| **With the merges of users evicted after columns** | 0.88 | 0.71 | 0.90 |
| With time samples and user bitmaps too | 0.90 | 0.69 | 0.91 |
| With expanded columns too | 0.77 | 0.67 | 2.48 |
| Samples of 16, with merges, time samples and bitmaps last | 1.14 | 0.86 | 1.01 |
| That, and every entry under 64 KB | 1.68 | 1.21 | 2.03 |
| Samples of 16, drawn in proportion to size | 1.17 | 1.11 | 1.41 |
| Each slot remembers its mean interval of reuse, and a new entry must beat its victim | 0.84 | 0.66 | 0.75 |

Counting new entries only in the first 16 of the 64 lost most of the gain (0.94, 0.81, 1.00). Protecting many small entries fails because they fill the sample, which then has no good victim. The last policy is the best, but needs 16 bytes in every slot
and a queue of new entries, and was not built. Merges are not summaries, since those never become stale, and each night's new base leaves the merges of older windows useless.

## Roofline

Wide, with all columns cached. A core of this machine streams about 10 GB/s. The rooflines are [the earlier estimates](many-runs.md#roofline), which were made for
narrow data, and [those of time decay](time-decay.md#roofline) and [projections](projections.md#roofline). The costs are of one thread, before the changes above.

| shape | roofline | measured | ratio | largest part |
|---|--:|--:|--:|---|
| funnel of three steps | 0.01 | 0.16 | 16 | searches and groups, two thirds |
| filtered funnel | 0.14 | 0.23 | 1.7 | searches and tests, half |
| held funnel | 0.37 | 0.48 | 1.3 | streaming the buckets, 33% |
| retention | 0.07 | 0.08 | 1.2 | periods and searches, 40% |
| paths after a click; before a purchase | 0.08; 0.04 | 0.17; 0.15 | 2.1; 3.7 | walks and searches, a third |
| last touch; first touch | 0.11; 0.05 | 0.54; 0.17 | 4.9; 3.5 | searches, 38%; 26% |
| time decay | 0.5 | 1.62 | 3.2 | its three loops, 68% |
| reach | 0.14 | 0.51 | 3.6 | streaming the buckets, 32%; groups, 27% |

A missed byte costs about 0.45 ns on tmpfs: half for the kernel's copy, and the rest for finding its pages and for the checksum. The 54 MB that a query
still misses with 600 MB are thus 0.23 ns per event. What remains is the size of the cache.

## Wrong guesses, and what failed

- **That the first faster expansion would show.** It wrote vectors, but decoded one span at a time through a general visitor, in about 150 instructions. The mix did not
  change until ends and values were decoded 256 at a time.
- **Keeping time samples as summaries** gained as much as building them later (0.86 against 0.84), and would let old windows fill the cache.
- **That the search in decoded lists wastes its time.** It is up to 40% of a costly funnel. Without it the random funnels cost 2% more on tiny and 19% more on wide.
- Prefetching short pieces without guessing a row, and translating a delta's new codes in batches, each changed their queries by under 4%. Both were removed.
- The costliest funnels have two frequent first steps with a hold or many groups. They take 10 to 40 ns on wide and 30 to 120 on tiny, with a flat profile. Decoding many
  small users into one list might halve the latter. Not built.
