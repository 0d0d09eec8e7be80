# SQL against PostgreSQL

## Problem

The SQL tests compared with DuckDB, set up to divide integers as we did, and most of their statements came from the author of the code. A cast
to `varchar(n)` was known to keep every character. We did not know how many such faults DataFusion had left.

## Method

About 850 one-line statements ran on three nodes and on PostgreSQL 15 with the same rows, in UTC and in New York. Most were written after reading
DataFusion's planner for what it ignores. Of the first 550, about 90 gave other values without an error, of the next 150, after those fixes, about 20, and of a last 80, three. So more probably remain. Those that agree now are
`checks/regressions/sql/postgres_answers.sql`, and the test starts a real server for them. Recorded answers were the other option, but they
could not cover the 20,000 events of the fixture.

## What was wrong

| kind | example | remedy |
|---|---|---|
| Intervals | `gap > interval '1 day'` was never true, since Arrow compares days before hours and a difference has no days. The cookbook's 30 minutes hid it. | Compare lengths. |
| Our own cast of the result | `1 UNION SELECT 2.5` gave 2, and `CASE ... THEN 0 ELSE revenue END` lost its cents: the result had the types of the plan before coercion. | Take the coerced types. |
| Ignored syntax | `OVER (w ORDER BY x)` dropped `w`, a subquery lost its `ORDER BY` below a `LIMIT`, and `count(t.*)` counted nulls. | Rewrite or refuse. |
| Types of results | `sum(clicks) / sum(views)` was 0, and `extract(day ...) / 7` a whole number. Both had been documented. | `numeric` and `float8`. |
| Quotients as floats | `floor(0.3 / 0.1)` was 2, and `round(201 / 200.0, 2)` was 1. | Keep 15 digits. |
| Means | `avg(x * 1.0)` was cut after five places. | Widen the argument. |
| Modifiers of types | `varchar(n)`, `timestamp(p)`, `float(53)`; 2.675 as a float became 2.67. | Apply them. `char(n)` is refused. |
| The parser | `a IS DISTINCT FROM b AND c` compared `a` with `b AND c`. | Rotate the tree. |
| The optimizer | It removed casts that round or apply a zone from comparisons, and folded `IN` lists and `~ '.*'` without regard to null. | Opaque functions. |
| Decorrelation | `EXISTS` of an aggregate, or with `OFFSET`; a constant `NOT IN` nulls. | Refuse. |
| Text | Timestamps had a `T`, decimals twelve places, and `regexp_match` dropped a group that had not matched. | Our own conversions. |

The differences that remain are deliberate, and [the manual](../docs/sql.md#dialect) lists them. The distribution was right: no fault came from
splitting a plan, from deltas, expiry or a lost node, except an internal error for a scalar subquery within an aggregate.

Superset 6.1 could not add a table, because SQLAlchemy 1.4 asks for keys and indexes in other words than 2.0. It now draws charts, whose totals for five
time grains equalled DuckDB's. Its SQL Lab was not tested.

## Generated statements

Correcting single cases did not end the wrong answers, so we [replaced the rewrites](sql-rewrites.md) that caused most. `python -m support.sql_check --seed 4 --count 2000`
ran the same statements before and after, on three nodes and in three time zones. That seed was not used for any fix. PostgreSQL itself refused 30 of them, and one had too many rows.

| of 1,969 statements | 0.5.0 | after |
|---|---|---|
| Right | 1,070 (54.3%) | 1,967 (99.9%) |
| Refused with "not supported" | 530 (26.9%) | 2 (0.1%) |
| Another error | 354 (18.0%) | 0 |
| Wrong | 15 (0.8%) | 0 |

The 2,600 statements of seeds 1 to 3 ran during the work. None was wrong, and 81 ended in errors that led to fixes, apart from a limit of the parser, which the generator now avoids.
Ten timed out in a debug build, after which statements were limited to about 1,500 characters. The generator has the author of the planner, and about 90 statements written
by hand then found four more wrong answers, so it has blind spots: it has few functions, no intervals as values, and floats only in the result.

### Longer runs

**The target of 100,000 statements is not reached.** On 20 cores with a load of 100 to 270, an optimized build ran about 17 a second, and a debug build 5. Runs that
were stopped are counted up to their last reported statement.

| nested statements | seed | run | wrong | errors | refused | timed out |
|---|---|--:|--:|--:|--:|--:|
| `72046759`, optimized | 4501 | 26,592 | 0 | 6 | 9 | 0 |
| With most corrections below, debug | 4502 | 8,738 | 0 | 1 | 10 | 2 |

One more statement of seed 4501 differed, and PostgreSQL 15.18 was wrong: it omits the `ORDER BY` above sorted grouping sets that have one column under two names. The check now
skips a statement if PostgreSQL gives our rows with `enable_sort = off`. The errors were [computed keys](bugs/bug-sql-computed-window-keys.md), and a sort whose order DataFusion
did not recognize after an equality; a sort now ignores what its input claims. One error, "Expects PARTITION BY expression to be ordered", did not recur.

The blind spots mattered more than the count. `--generator expressions` writes flat statements with many functions, arrays, rows, intervals and implicit conversions:

| expressions | seed | run | wrong | errors | refused |
|---|---|--:|--:|--:|--:|
| 0.5.0 | 4503 | 3,000 | 63 (2.1%) | 543 (18.1%) | 183 (6.1%) |
| `72046759` | 4503 | 3,000 | 35 (1.2%) | 524 (17.5%) | 85 (2.8%) |
| After the first corrections | 4503 | 3,000 | 6 | 0 | 34 (1.1%) |
| The same | 4504 | 9,497 | 10 | 0 | 138 (1.5%) |
| After three more | 4505 | 4,658 | 0 | 2 | 68 (1.5%) |

The counts include the 3% that PostgreSQL refuses. One of the 16 was a remainder of a quotient, which is a float here; the generator now casts quotients to `float8`. It also omits
the functions that we lack and the other differences in the manual, so these shares flatter us. Most refusals group or rank by an interval with months. Both errors cast
a quoted constant to the narrow type of `revenue % 0.5`. Each longer run has found new causes, so more probably remain.

### Cost

The statements of `benchmarks/measure_sql.py` on 3 million events and two threads, in CPU seconds of three alternating runs with equal rows:

| statement | 0.5.0 | `72046759` | its debug build | debug, with the first corrections |
|---|---|---|---|---|
| `clicks_by_campaign` | 0.14-0.16 | 0.14-0.15 | 1.15-1.17 | 1.07-1.12 |
| `reach_by_channel` | 0.17-0.20 | 0.18 | 1.62-1.77 | 1.63-1.78 |
| `frequency` | 0.10 | 0.09-0.10 | 0.86-1.00 | 0.80-0.87 |
| `sessions` | 0.43-0.45 | 0.41-0.45 | 1.38-1.47 | 1.33-1.44 |
| `purchases_after_click` | 0.05 | 0.04-0.05 | 0.20-0.21 | 0.18-0.19 |
| `channel_overlap` | 0.35-0.36 | 0.34-0.39 | 2.91-3.09 | 2.90-3.09 |

## The pairs of `attributed_touches`

Windows over all pairs of a user found each journey's priority, length and positions, and exceeded the budget for 4,000 clicks and 4,000 purchases.

| option | outcome |
|---|---|
| Aggregate the pairs, and join them again | Not built. It reads and orders the events twice as often. |
| A window operator that runs on each finished partition | Not built. It needs the join to keep its probe side, which statistics can swap. |
| **Running counts of the events, of users who convert** | Chosen. The pairs stream. `time_decay` keeps its two windows, and the time is still quadratic. |

In debug builds, with equal rows, the last click on 3 million events took 2.1-2.3 CPU seconds for 2.3-2.7, five models on 500,000 took 5.5-6.2 for 5.3-5.8, and
`reset_on_conversion` with impressions on 100,000 took 1.8 for 1.3-1.4.

## Memory outside the budget

DataFusion reserves memory for sorts, joins and aggregates, but not for expressions, for the batches between operators or for windows. We had
listed only `replace` and `||`. Worse were `count(*) OVER ()` of an endless input, which buffered all of it, and `array_agg` as a window function.

| option | outcome |
|---|---|
| Count in the allocator | It cannot refuse: a null aborts the process, and unwinding from it is undefined. It would also tax every native query. |
| Limit the size of a value | 8,192 rows of 1 MB are 8 GB, and the path of a bot is legitimately that long. |
| **Charge a bound before each step that multiplies, and the result after any other** | Chosen (`sql/src/memory`). A call whose bound is loose runs on halves of its rows. |

The first two were not built. The price is that a join reserves 8,192 copies of its largest row, although a join on a key makes one.

`benchmarks/measure_sql.py --events 10e6 --threads 4` on a busy Xeon, three alternating runs, shows no cost beyond the noise: the six statements took
7.6 to 8.7 CPU seconds before the charges and the first corrections, and 8.0 to 8.6 after. DuckDB took 12.5 to 14.0, of which the sessions were 9.2 to 10.5.
On `purchases_after_click` it still takes under half our time.

## Takeovers of a program

The fix for a scan that was shortened while it waited was right, but no test could reach it: a node offered help only after an *analysis* with the same time of
admission. Programs now offer it too. `program_races.rs` checks in the simulation that each hash is visited once. Its first version passed
without reaching the fix, since fast helpers took the whole share; it now requires that a shortened scan has run.

## Groups of the conversion

`conversion_breakdown` changes no model. They already take conversions in batches of one period, so the group of the conversion stands in for the period, and is
unpacked at the end. The bulk paths for first touch, last touch and time decay do not apply, and the cost is not measured.

## Not built

Renaming a property is not a change of the catalog alone. Events without an id are stored in the order of their values by property *name*, so a
new name would change the order that merges rely on. It needs a stored name apart from the visible one. A view can rename, cast or hide a column for SQL.

A Parquet map has its keys in the data, while the reader binds columns from the footer. Only NDJSON, whose columns may appear late, loads key-value lists.
