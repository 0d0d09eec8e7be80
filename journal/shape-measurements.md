# Measurements on other shapes and options

[Performance](../docs/performance.md) measures eighteen queries on one dataset. This page compares **release 0.2.0** with ClickHouse on 26 queries
and nine shapes of data; only [the counts](#counts-in-030) have been repeated since. All 234 pairs of answers are equal, and userseq takes 15 times less CPU time at the median. It
is at least 1.3 times cheaper in every pair but one: a count by a million distinct pages cost the same in both engines.
[The random mix](#the-random-mix) gives the cost of queries with any options in 0.3.0.

## Results

Each cell is the CPU time of ClickHouse's fastest run divided by that of userseq's slowest.

| query | standard | 60-days | 200-types | text-ids | uuids | million-urls | seconds | 10-per-user | bots |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| funnel | 166 | 130 | 95 | 153 | 157 | 152 | 178 | 28 | 111 |
| funnel by campaign | 25 | 15 | 15 | 35 | 26 | 18 | 16 | 3.5 | 17 |
| funnel by 3 properties | 11 | 8.2 | 9.2 | 15 | 12 | 9.2 | 9.0 | 2.4 | 10 |
| within, by campaign | 9.3 | 12 | 8.8 | 15 | 16 | 7.5 | 9.3 | 2.6 | 13 |
| time to convert by campaign | 15 | 14 | 16 | 21 | 19 | 16 | 13 | 5.0 | 12 |
| 3 page views by page | 29 | 22 | 25 | 21 | 21 | 4.4 | 23 | 5.2 | 26 |
| 32 filtered steps | 24 | 19 | 23 | 29 | 28 | 22 | 25 | 5.5 | 83 |
| 32 impressions by campaign | 2.7 | 3.2 | 2.9 | 3.3 | 2.4 | 3.0 | 2.9 | 2.4 | 3.5 |
| exclusion | 39 | 38 | 35 | 58 | 59 | 50 | 42 | 3.4 | 114 |
| held campaign, by campaign | 48 | 36 | 69 | 49 | 55 | 48 | 56 | 8.9 | 65 |
| held campaign, dense step | 6.1 | 8.3 | 5.6 | 8.7 | 15 | 7.7 | 8.0 | 7.9 | 29 |
| adjacent steps | 4.0 | 3.5 | 2.4 | 6.7 | 5.1 | 3.2 | 2.4 | 2.6 | 12 |
| any order | 7.1 | 6.0 | 7.5 | 9.1 | 10 | 9.4 | 10 | 1.4 | 7.2 |
| user filters | 46 | 72 | 36 | 92 | 64 | 74 | 45 | 7.0 | 37 |
| regexes | 37 | 29 | 32 | 41 | 35 | 14 | 37 | 5.3 | 72 |
| retention | 36 | 21 | 20 | 27 | 27 | 26 | 29 | 12 | 19 |
| paths of types | 47 | 31 | 7.2 | 66 | 47 | 38 | 23 | 7.8 | 56 |
| paths of pages | 6.0 | 7.8 | 6.1 | 7.7 | 5.8 | 3.0 | 4.4 | 2.2 | 9.5 |
| last touch | 35 | 29 | 30 | 52 | 36 | 32 | 38 | 11 | 12 |
| last touch of the same device | 7.6 | 4.4 | 8.3 | 8.5 | 6.7 | 5.7 | 3.9 | 5.3 | 2.3 |
| linear attribution | 7.0 | 11 | 11 | 17 | 13 | 11 | 13 | 3.7 | 5.9 |
| linear attribution of page views | 3.0 | 2.3 | 2.8 | 3.0 | 3.2 | 2.5 | 2.7 | 2.9 | 2.7 |
| count by page | 40 | 29 | 32 | 32 | 26 | 0.9 | 31 | 1.9 | 25 |
| count by 3 properties | 5.3 | 6.3 | 3.9 | 11 | 9.8 | 1.5 | 5.8 | 2.7 | 4.2 |
| count by type and day | 5.3 | 6.7 | 3.1 | 8.4 | 7.1 | 5.7 | 6.1 | 1.4 | 6.0 |
| frequency by campaign | 17 | 12 | 10 | 24 | 18 | 12 | 12 | 3.8 | 15 |

The margin is small where the work is per group or per user rather than per event, and where most events match most steps
of a long funnel. Median CPU milliseconds on four of the shapes, userseq / ClickHouse:

| query | standard | million-urls | 10-per-user | bots |
|---|--:|--:|--:|--:|
| funnel | 7 / 1,195 | 7 / 1,403 | 94 / 4,199 | 6 / 998 |
| funnel by campaign | 98 / 2,502 | 122 / 2,293 | 768 / 3,820 | 89 / 2,276 |
| funnel by 3 properties | 218 / 2,660 | 301 / 3,048 | 1,810 / 4,563 | 207 / 3,082 |
| within, by campaign | 229 / 2,525 | 245 / 2,459 | 942 / 4,176 | 154 / 1,971 |
| time to convert by campaign | 188 / 3,190 | 274 / 5,219 | 716 / 5,791 | 191 / 3,330 |
| 3 page views by page | 93 / 3,304 | 1,155 / 5,214 | 549 / 3,116 | 65 / 1,934 |
| 32 filtered steps | 197 / 6,119 | 256 / 7,012 | 1,323 / 11,081 | 86 / 9,067 |
| 32 impressions by campaign | 3,372 / 9,824 | 3,264 / 10,847 | 5,141 / 15,173 | 2,009 / 8,313 |
| exclusion | 12 / 641 | 17 / 1,094 | 213 / 829 | 8 / 1,029 |
| held campaign, by campaign | 72 / 4,460 | 92 / 4,952 | 719 / 7,910 | 89 / 6,577 |
| held campaign, dense step | 227 / 1,998 | 230 / 2,400 | 266 / 2,470 | 90 / 2,977 |
| adjacent steps | 147 / 632 | 213 / 882 | 774 / 2,299 | 55 / 745 |
| any order | 9 / 100 | 10 / 98 | 317 / 498 | 7 / 72 |
| user filters | 7 / 362 | 9 / 1,022 | 101 / 932 | 6 / 278 |
| regexes | 19 / 833 | 62 / 1,395 | 400 / 2,234 | 10 / 950 |
| retention | 8 / 359 | 11 / 347 | 58 / 798 | 5 / 230 |
| paths of types | 20 / 1,028 | 21 / 840 | 176 / 1,868 | 7 / 491 |
| paths of pages | 27 / 180 | 68 / 221 | 588 / 1,422 | 11 / 122 |
| last touch | 26 / 952 | 26 / 928 | 69 / 844 | 44 / 942 |
| last touch of the same device | 172 / 1,419 | 191 / 1,177 | 145 / 940 | 523 / 1,601 |
| linear attribution | 44 / 687 | 55 / 729 | 128 / 683 | 165 / 1,095 |
| linear attribution of page views | 624 / 2,248 | 536 / 1,500 | 1,310 / 4,226 | 575 / 1,737 |
| count by page | 19 / 864 | 1,016 / 1,026 | 188 / 566 | 12 / 394 |
| count by 3 properties | 587 / 4,472 | 2,672 / 4,394 | 2,212 / 6,775 | 558 / 2,546 |
| count by type and day | 58 / 313 | 64 / 412 | 830 / 1,300 | 50 / 366 |
| frequency by campaign | 53 / 1,263 | 91 / 1,248 | 560 / 2,309 | 64 / 1,153 |

## Counts in 0.3.0

Median CPU milliseconds, userseq / ClickHouse, and the ratio as above. All answers are equal.

| query | million-urls | ratio | 10-per-user | ratio |
|---|--:|--:|--:|--:|
| count by page | 58 / 712 | 6.4 | 29 / 400 | 12 |
| count by 3 properties | 619 / 2,754 | 3.8 | 1,101 / 4,992 | 3.2 |
| count by type and day | 78 / 397 | 4.6 | 557 / 1,121 | 1.7 |

## Bytes between nodes

Kilobytes that one node sends for one query, in all rounds, on 24 nodes with 240 million wide events. Unless a limit is
given, it is the default.

| query | rounds | median node | busiest node |
|---|--:|--:|--:|
| funnels without a breakdown, retention, paths after a click, first touch by channel | 1 | 1 | 4 |
| paths of pages before a purchase | 2 | 4 | 13 |
| last touch by campaign | 1 | 10 | 43 |
| held funnel by campaign | 2 | 64 | 235 |
| reach by campaign | 2 | 118 | 299 |
| time decay by campaign | 2 | 284 | 408 |
| top 100 campaigns by day | 2 | 15 | 25 |
| top 1,000 creatives | 2 | 26 | 61 |
| top 10,000 creatives | 2 | 118 | 364 |
| held funnel by campaign and device | 2 | 75 | 312 |
| reach by campaign and device | 2 | 131 | 398 |
| time decay by campaign and device | 2 | 237 | 539 |

The nodes are those of `userseq cluster start --nodes 24 --threads 1`, on one machine. The events are those of
`userseq generate --shape wide --events 240e6 --resolution 1s`, without event ids and with only the six properties that the
queries read. Each figure is the growth of a node's `userseq_rpc_sent_bytes_total` for the `query.*` services during one
execution. It includes requests and takeovers, but not the response to the client.

## Shapes

Each has 30 million events from `userseq generate`.

| shape | data |
|---|---|
| standard | 30 days, 4 event types, 667 events per user, 5,000 campaigns, 10,000 pages, integer ids, milliseconds, ten bots of 100,000 events |
| 60-days | 60 days |
| 200-types | 200 event types |
| text-ids, uuids | User ids and event ids as text, or as UUIDs |
| million-urls | 1.02 million distinct pages |
| seconds | Timestamps in whole seconds |
| 10-per-user | 10 events per user |
| bots | Two bots of 10 million events: one with a million purchases, and one with thousands of events per timestamp |

## Method

```sh
pip install chdb
python benchmarks/compare_shapes.py WORK_DIRECTORY
```

- **Hardware.** AMD EPYC (Zen 5), 32 virtual cores that other work saturated, so single runs vary by up to a half.
  Each engine has 4 threads.
- **Timing.** After a warm-up the engines take turns, three times each, with result caches off. CPU time is that of the whole
  process. userseq is one compacted node, queried over HTTPS on a new connection. Both return the top 1,000 rows.
- **ClickHouse** is version 26.12, embedded through chdb. It has two tables, sorted by user and by event type and user, each
  hash-partitioned by user with one part per partition. Its columns cache holds the decoded data. The load gives it integer
  codes for all text and a number for the order of each event, and the codes are decoded outside the timing.
- **SQL.** `benchmarks/shape_queries.py` has each query in both languages. The SQL uses `windowFunnel`, ASOF joins and array
  functions, and is near-linear on bots. Each form of it runs on both tables, with and without in-order aggregation, and the
  cheapest is measured. It is tuned less than the SQL behind [Performance](../docs/performance.md), which has shortcuts for its one
  dataset, so the ratios on the two pages are not comparable.

These options are not compared: the `shapley`, `markov` and `position_based` models, `priority`, `reset_on_conversion`,
`breakdown_step`, `attempts` `first`, rolling retention, and the `end` and `idle_gap` of paths.

## The random mix

[The random mix](../docs/benchmarks.md) draws every query type and option. These are the CPU nanoseconds of one node per stored event,
for 700 queries on 100 million narrow events and 350 on 20 million wide ones. Both datasets have ten bots.

| query | narrow: mean | median | greatest | wide: mean | median | greatest |
|---|--:|--:|--:|--:|--:|--:|
| count | 0.45 | 0.18 | 3.6 | 2.4 | 0.75 | 40 |
| frequency | 0.47 | 0.29 | 1.9 | 3.0 | 1.2 | 35 |
| retention | 0.36 | 0.24 | 1.8 | 1.7 | 0.83 | 37 |
| paths | 0.42 | 0.41 | 1.4 | 1.7 | 0.67 | 9.0 |
| funnel | 1.5 | 0.83 | 14 | 5.6 | 2.2 | 57 |
| funnel with `hold_constant` | 2.5 | 1.3 | 13 | 7.5 | 3.9 | 52 |
| attribution | 2.0 | 0.80 | 52 | 1.3 | 0.40 | 11 |
| all | 1.10 | 0.44 | 52 | 3.3 | 0.88 | 57 |

On narrow data, 3% of the queries take more than 6 ns. These are the costly kinds:

| query | ns per event |
|---|--:|
| A fractional attribution model whose conversion is frequent, such as a page view | 20 to 50 |
| A funnel with two frequent steps and thousands of groups | 7 to 15 |
| The same with timestamps in whole seconds, if three or more steps with different matchers can match one event | up to 40 |
| On wide data, a breakdown by two or more properties that has hundreds of thousands of groups | 35 to 60 |

```sh
taskset --cpu-list 0-3 python benchmarks/measure_evening.py WORK_DIRECTORY --mix=random --queries=700 --query-seed=7 --seed=3
```

For wide data, add `--shape=wide --events=2e7`. Each query runs once after a warm-up, over
HTTPS, on a compacted node with 4 threads. The time is that of the whole process, and includes building up to 10,000 groups of
rows. The machine is an AMD EPYC (Zen 5) with 32 virtual cores that other work saturated (load average 60 to 110), so a single
query varies by up to 40%.
