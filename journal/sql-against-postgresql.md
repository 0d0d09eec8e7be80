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
