# Queries with any options, on decoded lists

## Problem

The random mix never drew a matcher of several types, steps out of their usual order, a later held step, a frequent
conversion, `flows`, or most operators. With those added, 700 queries on 100 million events took 1.44 ns per event, and
the worst 42. Funnels were 62% of that and attribution 24%. On data with timestamps in seconds and a delta, the funnels took
7.2 ns instead of 4.0, because one tie between overlapping steps sent the whole user to the sweep.

## Method

An engine-only harness, on a 32-core virtual machine at a load average of 40 to 190 and without hardware counters. Two
builds that ran at the same time on different cores differed by up to 40% on one query, so only means over many queries
count from such runs. Later changes were timed with both builds time-sliced on one core, which repeats within about 5%.
Figures are CPU ns per stored event and compare only within a row. Every answer had the hash of the old build's.
I, C, V and P are impression, click, page view and purchase.

## Roofline

A user has 533 I, 117 V, 15 C and 2 P on average. A scalar loop of ten instructions over the impressions took 1.1 ns
per event here, so about 9 instructions per row cost 1 ns, and the number of scalar passes over the dense step decides.

| kind | least work | estimate | reached |
|---|---|--:|--:|
| No groups, no held value | A few searches in packed columns | 0.2 | 0.6 |
| A held value or a few groups | Decode times and two codes, then a few searches | 0.6 | 1.3 to 2.5 |
| Thousands of groups, rare second step | That, and one counter update per start | 1.5 | 2.1 to 2.7 |
| Thousands of groups, dense held steps | That, and a link and a row per start and step | 6 | 7 to 15 |
| Adjacent or any order | Merge all events, then one pass | 2.5 | 3 to 7 |

## Options

1. **Bit sets over the merged events**, with carries for "next match". Order and exclusions are free, but a window per
   start is not. Not built.
2. **The search in packed columns, with a test for the held value.** It takes 0.9 ns for funnels that begin with I, against
   1.3 for lists, and more than lists once a user needs ten searches. Not built.
3. **One column per later step, read through permutes.** It halves the passes of steps that are not held, but doubles those
   of held ones, which are the worst queries. Rejected on the count of instructions.
4. **Decode each matcher once, search the lists while few groups are open, and otherwise link every event to its
   successor.** Chosen. The same lists serve Shapley and Markov.

## What each step gained

| change | queries | before | after |
|---|---|--:|--:|
| Lists with vector merges and ranks, the search, and the automaton, together | 200 funnels | 4.03 | 2.60 |
| of which the search | 45 held funnels without groups | 3.25 | 1.33 |
| of which the automaton for any order | I, V, P, filtered P, by channel | 28.0 | 7.4 |
| | I, I or C, any event, P, by device | 83.6 | 10.0 |
| Durations counted at a group's first chain | V, V by page and device | 12.3 | 4.1 |
| Starts counted by ranges of time, against the sweep's | I, C, P by campaign | 2.79 | 2.09 |
| Prefetch the counters of a large table | the same, by day too | 5.79 | 3.48 |
| Try four adjacent chains first, while that ends users | I, C, V adjacent | 3.51 | 1.58 |
| Equal steps and overlapping pairs through ties, with all of the above | 200 funnels, seconds and a delta | 7.17 | 3.43 |
| Markov counts transitions in bulk between the edges of journeys | I and C by channel | 16.1 | 4.0 |
| Shapley moves spans of touches | I and C by campaign | 4.9 | 2.8 |
| Up to four values of `match_property` are tested by code, not listed | time decay, same device | 6.1 | 3.4 |
| Prefetch the credit of a large table | linear, by campaign and day | 15.2 | 9.3 |
| A run of one label is searched 64 rows at a time | paths whose label never changes | 17.2 | 1.8 |
| Frequencies: 32-bit buckets, and events derived from them | 100 queries | 0.46 | 0.38 |

The automaton rests on this: the earliest events that fill distinct steps are a basis of a matroid, so an earlier event
displaces at most one, and which one depends only on the sequence of their step sets. Steps join a component only when an
event is seen to match both. Eight page views with different conditions thus have 256 states, not 110,000.

## Whole nodes, on queries that were not used for tuning

`measure_random_mix.py` on another seed of data and queries. Both builds were started together on the same four cores. The
later one also has the other changes to the scan of that day. Mean / greatest:

| mix | before | after |
|---|--:|--:|
| The extended mix, 700 queries, narrow | 1.49 / 49 | 1.10 / 52 |
| its funnels; its held funnels | 2.12 / 17; 4.32 / 23 | 1.53 / 14; 2.50 / 13 |
| The mix before it was extended, 350 queries, narrow | 1.24 / 15.6 | 0.99 / 8.7 |
| The extended mix, 350 queries, wide | 3.63 / 76 | 3.33 / 57 |

The targets were 1 ns and 6 ns. The fresh queries gained less than those that were profiled, and their worst is an attribution
with page views as conversions and a `match_property`, which nothing here addressed.

## What failed

- **The first version gained a third, not the factor of three that was estimated.** The estimate assumed one or two cycles
  for a scalar row; it was four.
- **A small table of last users, and a second pass over the new groups**, was slower than one row with both (1.6 against
  1.0). A store whose address depends on a loaded counter delays the following loads. Copying eight groups to registers
  before updating them gains about 25% of such a loop.
- **Unrolling the joins and vectorizing the adjacent pass** gained 5% together, within the noise. Twice, a closure inside a
  vector kernel was not inlined and called each intrinsic, which doubled whole queries.
- **Writing a depth per start a range at a time** gained 5%, and stayed 20% behind the sweep's bulk starts. Only counting
  the ranges directly, with no depths, beat those.
- Counting up to 32 chains one by one, a shorter prefetch of the lists, and a second prefetched line for plain paths: no gain.
  The standard paths and retention did not change; their time is spread over searches and cache misses.
- **A panic, at seed 136 of the tied scenarios**, beyond the 40 that the tests run. Equal matchers were taken to be both held or
  both not, since a hold adds a condition. A query can spell that condition itself.
- **A wrong answer.** Ties are skipped without ids if one step includes the other. That test read the types and conditions of
  a matcher, and was silently wrong once matchers got alternatives. It now names every field.

## What remains

- A breakdown by the second step costs 10 to 15% more than before, in fixed work per user.
- Three or more overlapping steps that are not all equal still need the sweep at any tie: up to 38 ns with seconds.
- A conversion costs about 85 ns for each fractional model. With page views as conversions and three models that is 33 ns.
- A funnel by a large breakdown and an interval counts every pair. Its groups rank by their users per period, so a pass
  without periods cannot rank them, as it does for counts.
- Tiny users are decoded one at a time, at 100 to 300 ns each, unless they lack the second step. Concatenating a batch, with
  each user's times shifted beyond the window of the one before, would make the passes flat. Not built.
- A path with an `idle_gap` visits every repeat: 10 ns if its label never changes.
