# Pruning users before a scan

## Problem

On 60 million events of wide logs, with 3 million users of whom 87% have at most five events, the scan cost about 60 ns
per user whatever the query. A query about one advertiser visited all of them. Conditions first interned every string of
their property, on one thread and outside the memory budget: 35 CPU seconds for the first `eq` on a unique property.

## Roofline

A user whom a query does not need should cost one decoded entry, about a nanosecond, so 3 ms in all. With an index the
cost should follow the selected users alone, at a few cache misses each. A `contains` must decompress its dictionary:
here about 470 MB of URLs, or 150 to 200 ms.

## Design

- **Conditions per run.** Comparisons are binary searches that yield ranges of codes, which a vector compare tests.
  `contains` and `regex` fill one bit per code, in tasks of 16,384 entries that all waiting threads share and that check
  for cancellation. If a section or its indexed entries have far fewer rows than the dictionary has entries, only their
  codes are evaluated.
- **Entry masks.** Indexes and values that are constant per user both become one bit per entry, so the rest of the scan
  does not know which it was.
- **A set of users before the batch.** An analysis marks the selections that a user must have. Flat passes over entries
  apply those and the user filters, and only the remaining users get cursors. The rows of many small users are tested
  as one mask, and a rank on it counts each user's matches without a branch.
- **Units stay whole blocks.** They were divided into 4,096 users when the scan was planned. They are now divided after
  the conditions are bound, by the number of users that can remain.

## Results

CPU ms, four threads, best of five, at a load average above 100 on 32 cores. The figures of 0.2.0 are from eight cores of
another machine, so the ratios are rough.

| query | 0.2.0 | now |
|---|--:|--:|
| funnel | 186 | 31 |
| filtered funnel | 255 | 70 |
| retention | 34 | 14 |
| paths after a click | 101 | 46 |
| last touch | 84 | 26 |
| first touch | 61 | 12 |
| one advertiser's funnel | 400 | 15 |
| one advertiser's last touch | 74 | 5 |
| `contains` on URLs | 223 | 232 |
| regex on URLs | 633 | 464 |
| `eq` on a unique property | 1,181 | 4 |

The changes were not timed one by one, except these:

| change | query | before | after |
|---|---|--:|--:|
| A clone of the regex per task; the threads contended for its pool of scratch space | regex on URLs | 1,436 | 662 |
| Count in arrays as long as the remaining users, not the block's | one advertiser's funnel | 28 | 20 |

Wrong guesses:

- The flat passes cost about 10 ns per user for a funnel, not one. It makes three passes, each with a compaction, and
  each batch searches again for its range of hashes and entries.
- Loading the indexed entries ahead and gathering sparse rows did not measurably speed up one advertiser's count by
  creative: 27 ms before, and 28 after.

## Sets of users as bitmaps

The passes above still decoded an entry of every user: 40 ms for a funnel in which 2% of users click. The roofline for
such a query is a bit per user, and three cache misses for each entry that it needs, or about 5 ms.

A section now has a cached bitmap of its users. Its entries are numbered in the order of those bits, so `pext` turns a set
of users into a set of entries, and `pdep` turns it back. A set covers a whole unit, and only what remains of it is divided
into batches, by counting bits instead of searching hashes. An index on codes is exact, so without a time range it decides
who has an event, and no row is read.

CPU ms of the engine alone on the same data, 16 threads, median of five to seven executions that alternated between the two
builds. The load average was 30 to 160 on 32 cores, and equal builds differ by 10%, so figures compare only within a row.

| change | query | before | after |
|---|---|--:|--:|
| Bitmaps, compact chunks of selected entries, exact indexes | funnel | 47 | 25 |
| | filtered funnel | 85 | 52 |
| | one advertiser's funnel | 17 | 11 |
| Take the users of entries from the bitmap, not their column; prefetch the other three columns | funnel | 14 | 12 |
| | filtered funnel | 54 | 45 |
| Start a job on two threads | one advertiser's funnel | 12 | 8.7 |
| | one advertiser's count by creative | 26 | 14 |
| | `eq` on a unique property | 9.1 | 5.4 |
| Keep each source's users as a bitmap; skip empty words | one advertiser's funnel | 7.5 | 6.1 |
| | last touch | 15 | 11 |
| Build no row for a group without credit | time decay | 173 | 133 |
| Look up hashed groups by run code, instead of moving the credit to an array of all ids | time decay | 130 | 111 |
| Cache the users that a delta shares with the base; 30 million events and a day of delta, one thread, eight queries | retention | 129 | 58 |
| | last touch | 89 | 51 |

**Why 16 threads cost more than 4.** Twelve queries took 365, 273 and 196 ms on 16, 4 and 1 threads. Each thread is woken,
which is slow in a virtual machine, and starts with cold caches. It also builds its own table of groups: time decay cleared
and then walked 200,000 counters per thread for the 17,000 that it had used. A job now gets enough threads to end in about
6 ms, judged by its progress after 1 and 6 ms, and all of them after 14. The price is up to those milliseconds of latency.

On a quiet machine with 16 threads, the ten wide queries went from 1,566 CPU ms at `21f9788` to 581 at `f08e425`, which also has
[counting by run](counting-by-run.md). Time decay (171), the held funnel (175) and the filtered funnel (68) cost 1.5 times as
much there as on the loaded machine. A likely reason, not tested, is that fewer of the threads ran at once on the loaded one. The
two large ones still keep a table of groups per thread; shared tables by id, as the reach has, are the next thing to try.

What did not work:

- **A search inside the plain walk of paths**, for the 100 impressions between two page views: 40 ms before, 38 after. Its
  cache misses still come one at a time. Leaving the user to the batched walk after 32 rows instead of 96 gave 7%.
- **A longer target for the threads of large breakdowns** was not built: 2, 4 and 16 threads differed by less than the noise.
- **Fewer allocations.** The allocator has 5 to 9% of these profiles, but a query makes only 20,000 to 75,000 allocations.
  Its hottest instruction is the first access to a free block, which is a cache miss that the caller would take instead.

## Calendars

A calendar had every period from the first event to the last, so one event in the year 9000 made 2.5 million days. Lazy
pages of periods were considered and not built: the number of periods would still decide between direct and hashed groups.
The calendar now has only the periods of the query's range that hold events, and each gap counts as one period. Time
ranges of runs and sections find them; entries and rows are read only where those span more than 400 days.

With one event in the year 1 and one in 9000 among 100 million, a daily retention takes 21 ms against 18 without them,
and a count by day 17 against 16.
