# The further options of the analyses

The options (step limits, first attempts, a breakdown on a later step, adjacent and any order, time to convert, rolling
retention, path ends and idle gaps, priorities, match properties, position weights, periods, Shapley, Markov, frequency)
had to be exact, and near-linear in the events of one user.

## How they are checked

The reference was written from the definitions before its author read the engine's analyses. An exhaustive search checks
it in turn, so each option has three implementations:

| option | engine | reference | exhaustive search |
|---|---|---|---|
| step limits, later breakdown | rising lower bounds per step | a backward and a forward pass with sliding minima | every valid chain |
| any order | events take steps greedily, and the start jumps | a maximum matching from every start | every assignment of events to steps |
| Shapley | running total over a sliding window | prefix sums over the changes between journeys | marginal contributions to every coalition |
| Markov | coverage counts, one matrix inversion | journey differences, state elimination | each state removed, the chain iterated |

The two Shapley computations outside the exhaustive search use the same idea, so only the coalitions check it.

The reference equals the exhaustive search on 60,000 scenarios. The engine equals the reference on 20,000 tiny, 30,000
short, 1,500 tied, 3,000 long, 300 wide, 300 bot and 25 many-group scenarios of about 13 queries each, and on 150 seeds of samples.
The random queries take an attribution `interval` only when the data spans at most 400 days.

## Differences found

1. **`attempts: first` with step 1 held** (seed 0). The reference took the first match of step 1, and the engine the first
   with a value. The definition allowed both. An event without a value starts no attempt, so the engine's reading stays.
2. **A position weight of zero left a residue** (short seed 4968; the first 4,968 passed). Every touch receives the middle
   share from a float sum over conversions, and the ends give it back. With values near 2^61 an end that should get nothing
   kept −51. The default weights hide this, as an end then gets more than it gives back. Summing all rates in fixed point
   was rejected on paper: 2^−48 of truncation per conversion is 3.5·10⁻⁸ of a value of 1 shared among 10⁷ touches. Each
   rate is now split into a fixed-point part, which cancels exactly, and a float remainder.
3. **A tiny `time_decay` weight lost the digits of a large value** (long seed 618, once the scenarios had changed). Credit
   was rounded to 50 bits of what the weight 1 would get, so 2^63 times 2^−35 was off by 1. Such weights now take the slow
   conversion to 128 bits; ordinary values never reach it.
4. **Samples of `markov` rows** had no meaning, because its credit is no sum over users. They are refused.

## Two quadratic cases, which no ordinary query showed

27 ordinary queries on bots, and 32 meant to be hard (chains that never complete, overlapping steps, a group per few
events), were all fast. Reading the search for matches then suggested a weakness: a piece remembered only its latest run of
non-matching rows, and searches at two positions evict each other's. It needs a filter that matches rarely but not never;
the first hard queries had used one that never matches, which is dropped before the scan.

CPU ms on two bots of 1 and of 2 million events each, with a filter that matches about a dozen page views:

| query | before, 1M | before, 2M | after, 1M | after, 2M |
|---|---|---|---|---|
| `position_based`, rare touches, every event a conversion | over 6,000 | not run | 870 | 2,672 |
| any order, six steps, one rare, window 0 | over 6,000 | not run | 377 | 820 |
| time to convert by page, three rare steps | 239 | 848 | 32 | 77 |
| adjacent, 8 steps of any type | 702 | 2,265 | 664 | 1,404 |

The first of these also affected `position_based` with its default weights. A source now keeps every gap of at least 512
rows (`scan/conditions/long_gaps.rs`). The last row gains from two other changes, not measured apart: a tie that spans blocks or runs is
searched by bisection instead of row by row, and pieces outside the time sought are skipped. In three alternating runs, five
ordinary queries showed no change beyond the noise of about 15% from these changes and the split rates.

`match_property` indexed all of a user's touches. Indexing only those within a lookback of the conversions took it from
2,827–3,039 to 1,698–1,743 ms.

## Cost

Release build, least CPU time of two or three runs, on a 32-core machine shared with other work (load 18 to 100), where
single timings vary by up to 50%. The first column is 300 million generated events with ten bots, over an 18-day range. The
others are two bots alone, one with 10% purchases and one with 4,000 events per timestamp, of 4 and of 8 million events each.
Funnels have three or four steps and a 7-day window. Attribution has clicks for 7 days and impressions for 1, by campaign.

| query | 300M, ms | bots of 4M, ms | bots of 8M, ms |
|---|---|---|---|
| funnel, no option | 87 | <1 | <1 |
| funnel by campaign, no option | 458 | 20 | 28 |
| `within` | 160 | <1 | <1 |
| `within`, by campaign | 4,012 | 40 | 79 |
| `attempts: first` | 81 | <1 | <1 |
| `attempts: first`, by campaign | 106 | <1 | <1 |
| `breakdown_step` 2 (clicks), by campaign | 510 | 4 | 7 |
| `breakdown_step` 3 (page views), by page | 2,525 | 26 | 36 |
| `order: adjacent` | 1,135 | 45 | 102 |
| `order: adjacent`, by campaign | 2,154 | 59 | 166 |
| `order: any` | 129 | <1 | <1 |
| `time_to_convert` | 84 | <1 | <1 |
| `time_to_convert`, by campaign | 4,623 | 42 | 80 |
| retention, no option | 67 | <1 | <1 |
| `rolling` | 63 | <1 | <1 |
| paths, no option | 133 | <1 | <1 |
| `end` | 136 | <1 | <1 |
| `idle_gap` | 131 | <1 | <1 |
| `linear`, no option | 342 | 91 | 179 |
| `priority` | 203 | 66 | 150 |
| `match_property` | 1,541 | 277 | 443 |
| `position_weights` | 471 | 154 | 293 |
| `interval` | 490 | 141 | 237 |
| `shapley` | 577 | 43 | 89 |
| `markov`, by channel | 1,983 | 207 | 444 |
| frequency | 119 | <1 | <1 |
| frequency by campaign | 297 | 6 | 7 |

The 43 hard queries took at most 7.6 s on the larger bots (480 ns per event). Doubling the bots multiplied those above 10 ms
by 1.0 to 2.4, except for two at 3.0 and 3.3 that gave 2.1 to 2.9 when repeated.

## Attribution options on bots

Three bots of 10 million events, one with a million purchases; CPU ms and peak heap, single runs on a loaded machine. A
node with `--memory-limit 1GiB` gives a scan 256 MB, so each of these failed there.

| option | change | before | after |
|---|---|---|---|
| `shapley` | Two queues, for entering and leaving touches, decode a part at a time. | 1,046 ms, 366 MB | 214 ms, 31 MB |
| `markov` | One pass keeps the range of open journeys, instead of a list of all touches. | 4,136 ms, 911 MB | 1,030 ms, 38 MB |
| `match_property` device, last touch | 4 bytes per touch instead of 28; one binary search instead of three. | 5,810 ms, 318 MB | 470 to 1,053 ms, 113 MB |
| `match_property` campaign, linear | A key's rows are gathered. Each rare one had decoded 1,024 rows. | over 30 s of wall time | 1,474 ms, 76 MB |
| every event a conversion, `shapley` | Conversions are taken 1.3 million at a time. | 4,007 ms, 945 MB | 4,016 ms, 41 MB |
| every event a conversion, `linear` | No second pass over a tie that holds only the conversion. | 20,018 ms | 8,402 ms |
| held funnel, dense second step | Such a user is swept instead of joined. | 1,929 ms, 960 MB | 469 ms, 2 MB |

84 queries over all analyses and options then ran on three bots of 5 and of 10 million events. The largest heap was
185 MB, for a count by three properties and day, and 167 MB otherwise. Doubling the bots multiplied the time of the queries
above 100 ms by a median of 2.0; single ratios reached 3.1 for short runs under load, and 2.8 for those above 2 s.

## What remains

- Attribution reads a lookback of touches once per period in which the user converts, and once per batch of conversions.
  The second term is quadratic, with 8 batches at 10 million conversions.
- If every event is a conversion, the fractional models cost 300 to 1,000 ns per event.
