# How an analysis sees a user

## Problem

The budget is under a nanosecond per event, and streaming only the timestamps of the most common type costs a third of
that. A user's events are spread over types, delta runs and, for a bot, time slices. Five analyses must handle all of
that without five copies of the logic.

## Options

1. **Merge each user into one decoded list.** The simplest kernels, but every query then pays for every event of the
   types that it names. Not built: the layout experiment (`storage-layout.md`) had already put a decode of the
   impressions above the whole budget of a funnel.
2. **Concatenate runs and merge only where they overlap in time.** With 5% of events up to two days late, nearly every
   user with a delta overlaps, so the slow path would be the usual one. Not built.
3. **Never merge.** A user is a list of sorted pieces, and "first event at or after t" is a minimum over the pieces.
   Filters are evaluated lazily, and each piece remembers one run of non-matching rows so that searches in one direction
   stay linear. Sums stream each piece on its own, which works because they are integers. Chosen.

## Measurements

300 million events of the peer dataset, engine only, CPU milliseconds, the least of three warm runs. The machine ran
compilers on all cores throughout (load average 30 to 110), so each figure is inflated and only large changes count.

| step | what changed | before | after |
|---|---|---|---|
| Drop a filter that a whole section passes; translate dictionary codes inside the consuming loop; one-pass held join | `funnel_by_campaign` | 2,863 | 1,314 |
| The same translation change | `reach_by_campaign` | 393 | 345 |
| Periods by vector arithmetic into a 64-bit set, instead of a table look-up per event | `retention_daily` | 137 | 74 |
| Fixed-size arrays of finish times | `funnel_by_campaign` | 1,314 | 1,135 |
| Keep a 64-bit multiplication that the compiler turned into `shld` | `attribution_time_decay` | 1,122 | 944 |
| Skip pieces by their time span; cache constant labels | `paths_after_click` | 171 | 147 |
| One vector pass per group when there are at most ten | count by device | 283 | 135 |
| Filter masks per 1,024 rows instead of per 64, and prefetching for user filters | count with user filters | 212 | 164 |
| Count step 1 inside the held join; prefetch 2 KB ahead of a stream | `funnel_by_campaign` | 1,274 | 1,019 |
| 64-bit sums for credit of ordinary size; weights in place of their timestamps | `attribution_time_decay` | 1,113 | 837 |
| Prefetch the touches of the conversion four ahead | `attribution_last_touch` | 213 | 184 |

The first row holds three changes that were not timed apart. The profile before them put a third of the time in the
non-null filter and the row list that it forced.

Changes that gained nothing:

| attempt | result |
|---|---|
| Events and users in one 64-bit counter, with the user stamp in a second array | Reach went from 379 to 1,079 ms. The stand-alone loop swings between 1.2 and 3.7 ns with unrolling, which suggests mispredicted store forwarding on hot codes. |
| Translating the codes of touches inside the credit loop | Within noise; kept, as it is no more code. |
| In the held join, a plain store per start and one vector pass over all groups per heavy user | 973 against 1,002 ms: the stores were not the limit. Reverted. |
| In the held join, finding all pauses of a chunk before the loops | 1,005 against 1,000 ms. Reverted. |
| One codegen unit; compiling the whole engine for x86-64-v3 | 2% and 4% in total, within noise. |
| A prefetch margin that grows with the piece | Within noise on uniform timestamps; kept for bursty ones, where it was not timed alone. |

Forcing AVX2 on the same processor cost about a fifth in total, most of it in time decay and retention, where 64-bit
integers were converted to floats one by one. That conversion is now written so that AVX2 can vectorise it.

## The roofline of grouped queries

Three of the ten peer queries update a counter for each of 240 million impressions, and take three quarters of the
total. A stand-alone loop over Zipf codes in the cache, in nanoseconds per event:

| update | time |
|---|---|
| one store | 0.34 |
| histogram | 0.40 |
| distinct users, two arrays | 0.57 |
| events and distinct users, a 16-byte struct | 0.80 |
| the same packed into one word | 0.84 |
| two 64-bit sums | 0.55 |
| two 128-bit sums | 1.14 |

Wrong guess: packing the state into one word, so that it fits the first-level cache, gains nothing; the extra
arithmetic costs what the saved stores gain. With unpacking, these loops bound reach at about 220 ms, the held funnel at
about 400 and time decay at about 450. The three together exceed the 830 ms that 60 times less CPU than ClickHouse
allows for all ten, so that goal needs stored per-user summaries or shared scans, not faster loops. Summaries were not
built, because the analyst mix draws a new time range for every query. `group-counters.md` corrects this roofline.

## What a delta costs

With 11% more events in four delta layers, the ten queries took 1.62 times the CPU of the compacted store, and 1.42
times after the piece lists were built without an intermediate copy and paths skipped pieces. The cost is per user and
layer, about 45 ns, not per event. Cheap queries suffer most: `funnel_basic` went from 39 to 103 ms. The other lever was
the number of layers; see `delta-merging.md`.

## Other shapes of data

62 million generated events with bots, 3% of them in one delta layer; CPU milliseconds, least of two runs, on the busy
machine. ClickHouse was not run on these.

| query | standard | 200 types | a million pages | 10 events per user | UUIDs, seconds, 60 days |
|---|---|---|---|---|---|
| `funnel_basic` | 10 | 12 | 10 | 345 | 14 |
| `funnel_filtered` | 34 | 35 | 33 | 543 | 27 |
| `funnel_by_campaign` | 203 | 186 | 185 | 905 | 180 |
| `retention_daily` | 17 | 17 | 17 | 229 | 17 |
| `paths_after_click` | 40 | 99 | 41 | 387 | 39 |
| `paths_before_purchase` | 17 | 16 | 22 | 185 | 17 |
| `attribution_last_touch` | 53 | 55 | 51 | 269 | 50 |
| `attribution_first_touch` | 23 | 24 | 22 | 236 | 28 |
| `attribution_time_decay` | 108 | 113 | 118 | 311 | 126 |
| `reach_by_campaign` | 64 | 65 | 62 | 540 | 69 |
| three page views by page | 429 | 352 | 908 | 988 | 326 |
| count of everything | 9 | 48 | 9 | 392 | 12 |
| count by page with a regex | 18 | 18 | 50 | 278 | 17 |
| count by type and day | 89 | 182 | 82 | 829 | 66 |
| retention of any event by campaign | 114 | 164 | 77 | 1,401 | 92 |
| paths of nine pages | 97 | 113 | 123 | 879 | 93 |
| paths over campaigns | 71 | 146 | 77 | 583 | 54 |
| count by page | 77 | 161 | 701 | 951 | 69 |

- With 10 events per user, the fixed cost of a user, about 55 ns, is the whole cost. Dividing units at 4,096 users and
  merging user lists instead of hashing them gained 7% there together, and nothing on the standard shape.
- Counting by a million pages took 1,886 ms with hashed groups and 588 ms with an array, which a single field now gets
  up to 64 MB per thread.
- A wrong lead: the first measurements showed a large cost per unit. The harness had reopened a store without running
  its merges, which left 34 small layers.

## Hidden rows

A bulk load or an erasure hides rows by a bitmap, which first made every user of the section take the filtered path. The
bitmap is now counted per piece: a piece with no hidden row is read unfiltered, and a wholly hidden one is dropped. With
one user in 200 erased, the ten queries went from 3,471 to 2,917 ms, about what they cost with nothing hidden.
