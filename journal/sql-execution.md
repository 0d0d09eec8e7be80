# SQL execution

## Problem

Of 30 ordinary analyst tasks, nine could be done directly, and no BI tool connected. Whatever SQL does per user must run where the
user is stored, with the snapshot, failover and budgets of other queries.

## Choices

The rejected options were read, not built.

| question | chosen | rejected, and why |
|---|---|---|
| Versions | DataFusion 55, its `pg_catalog` crate and pgwire 0.41, with a second Arrow | DataFusion 56 matches our Arrow, but has no `pg_catalog`. |
| Where to cut a plan | On the logical plan, by tracking which columns equal `user_id`, and whether an outer join made them nullable | At DataFusion's exchanges, which would leave the decision to shuffle to its optimizer. |
| What a node receives | The statement and its scope. It plans again and compares a hash | A serialized plan needs another large dependency. |
| How a fragment runs | One single-threaded plan per 500,000 events, on the scan threads, over rows sorted by user and time | DataFusion's own partitions would bypass the scan threads' priorities. |
| `count(DISTINCT user_id)` | A count per unit, summed | The built-in partial state is a set of ids: a shuffle. |
| Standalone tables | A table of a dataset whose key is the row number, with a marker column for each column of dates | Rows in the catalog, or a `date` property type: both need new code for backups, permissions or every format. |
| `attributed_touches` | A generated view of joins and windows, tested against the native result | The native kernel credits ranges of touches and never lists pairs. |

## Measured

`benchmarks/measure_sql.py --events 20e6` on an AMD EPYC with 8 threads, three runs. DuckDB has a table sorted by user and time. All rows were equal.

| CPU seconds | userseq | DuckDB |
|---|---|---|
| Clicks by campaign | 1.15–1.35 | 0.83–1.02 |
| Reach by channel | 1.12–1.34 | 1.07–1.12 |
| Frequency | 0.44–0.49 | 0.62–0.67 |
| Sessions | 10.0–10.8 | 14.6–15.0 |
| Purchases after a click | 4.9–5.2 | 1.07–1.21 |
| Overlap of channels | 2.0–2.3 | 1.43–1.68 |

The total equals DuckDB's; the aim was half. Nothing is profiled yet. We had expected about 100 ns a row for `lag`, and it takes 500. The
likely next steps are a window operator for short sorted partitions, a merge join by user, dictionary arrays from the scan, and plain counts
through the native kernels.

A native analysis takes 2 to 3 ms longer through SQL. The native queries of `benchmarks/queries.json` took 0.556–0.568 CPU seconds before and
0.552–0.580 after.

The executable grew from 121 to 313 MB with its symbols, and an optimized build on 32 cores from 190 to 490 s. An idle node took 76 MB, so it
now unmaps its relocations. That saves 14 MB in a development build; the optimized one is not measured again. A development build leaves DataFusion unoptimized.

## After a profile

`measure_sql.py --events 10e6 --threads 4` on a shared machine, in three alternating runs of 80226752 and bfc7bcd2. All rows equalled DuckDB's.

| CPU seconds | before | after | DuckDB | change |
|---|---|---|---|---|
| Clicks by campaign | 0.68–0.85 | 0.56–0.59 | 0.57–0.71 | The strings of a batch are decoded in the order of their dictionary, so each page is opened once. |
| Reach by channel | 0.79–0.89 | 0.69–0.89 | 0.68–0.82 | The same, with few strings: no clear gain. |
| Frequency | 0.36–0.42 | 0.38–0.44 | 0.43–0.51 | |
| Sessions | 1.7–4.1 | 3.2–4.5 | 7.9–11.2 | Neither change concerns it. The spread, and the higher median afterwards, are unexplained. |
| Purchases after a click | 1.66–2.00 | 0.20–0.30 | 0.51–0.70 | A constant interval is added to a UTC time as an integer. Arrow went through the calendar. |
| Overlap of channels | 1.20–1.80 | 1.13–1.73 | 0.71–0.96 | |

In all that is 1.4, 1.8 and 2.1 times less than DuckDB, and the target is 2. No statement now takes twice DuckDB's time. ClickHouse was not run. We had blamed the
join for the purchases, and about 70% of them was date arithmetic. Over half of the sessions is DataFusion's evaluation of `lag` one value at a time. Its vectorised
window operator was not tried, since it buffers all rows of a bot.

## What was wrong

A later [comparison with PostgreSQL](sql-against-postgresql.md) found more.

A first draft lost its entry node in every test run. We suspected a stack overflow. It was a panic on an asynchronous thread, where `EXPLAIN`
gave Arrow an iterator without a length. Parsers, encoders and plans now run under `catch_panic`.

We also suspected `median` of integers, which was right. These were silently wrong, and are corrected or refused:

| in | fault |
|---|---|
| Our scan | A waiting scan that a helper had shortened still read its whole range, so users would have counted twice. |
| DataFusion's arithmetic | Integers and sums wrap. Quotients of decimals are cut, casts to integers truncate, and `float` has 32 bits. `percentile_cont` interpolates with six digits. |
| Its times | A cast drops the time zone unapplied, `AT TIME ZONE` only relabels, a date plus hours stays a date, and `to_char` takes other patterns. |
| Its relations | `USING` in an outer join yields one side's column. `EXCEPT ALL` ignores counts. `NOT IN` within `OR` ignores nulls. |
| The compatibility parser | It replaces some subqueries by null, so it is used only for the system catalog. |
| The decoder of parameters | It takes JSON for an array, turns `''` into `'`, and drops the zone of an instant. |

The generated statements found no wrong row, but 3 of 200 failed, because the optimizer omitted a sort and then refused its own plan.
