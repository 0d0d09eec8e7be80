# Which rewrites of SQL we trust

## Problem

An independent generator found 154 wrong answers in 18,000 statements, from 23 causes. DataFusion's decorrelation gave 55% of them, and its removal of
sorts 26%. [Earlier corrections](sql-against-postgresql.md) had guarded one case at a time, and the cases did not end.

## Options

| option | outcome |
|---|---|
| DataFusion 56 | 56.1.0 exists. It was not tried: [the choice of 55](sql-execution.md) was for its `pg_catalog` crate, and we have not checked which faults 56 fixes. |
| A list of shapes that its three decorrelation rules get right | Not built. It would refuse windows, `DISTINCT`, `HAVING`, casts and equal column names, which analysts write, and the list would need its own proof. |
| **Our own decorrelation, and only the rules that we need** | Chosen. Each step is an identity of relational algebra, so it needs no list of shapes. |

## Design

| step | what it removes |
|---|---|
| `plan/normalize.rs` rebuilds the plan with a unique name for each column | Every confusion of names in the optimizer. |
| `plan/dependent_join.rs` lifts correlated conditions, and joins the distinct outer values where they cannot pass | The three decorrelation rules. `user_id` stays a key of each join and aggregation, so the work stays in its hash range. |
| `plan/rules.rs` keeps 10 of 25 logical rules, three of them behind guards | Functional dependencies, and the removal of joins, empty inputs and common subexpressions. |
| `execution/physical_rules.rs` keeps 3 of 21 physical rules, and adds the required sorts itself | Every movement of a sort or a limit, and the orderings that joins, unions and windows claim. |

The distinct outer values come from a second run of the outer plan, and two runs can differ: `LIMIT` and `row_number` choose among ties. A row whose values the
second run lacked would silently find no match. `plan/repeatable.rs` therefore breaks those ties by all columns, and refuses `random`. Sharing one run would need an
operator that spans stages. A superset of the values, without the `LIMIT`, would make "the top five events" quadratic.

## What went wrong

- The first version copied the whole outer plan, with its earlier subqueries. A statement of 2,200 characters had 716 lines of plan, and timed out in a debug build,
  since each node plans the statement again for each stage. The copy now omits the left joins and windows that its columns do not need.
- That copy also lacked the `WHERE` above a `LATERAL` join, so "the last click before each purchase" was computed for every event. Those conditions now move first.
- We took "Conflicting ordering requirements" for a limit of `array_agg`. It also came from `(array_agg(...))[1]`, which DataFusion plans as `nth_value`.

## Costs

A subquery that needs the distinct outer values reads the outer rows twice, and a nullable `NOT IN` its subquery. Common subexpressions are computed once for each use.
A sort is no longer omitted because its input is a join's build side or a union of sorted inputs.
