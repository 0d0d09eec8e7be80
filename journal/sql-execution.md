# SQL execution

**State: a draft outside the product.** `experiments/sql/draft.patch` applies to commit d1206098 (`git apply --3way`; Cargo
then updates the lock file). It compiles, but none of its answers is verified: in the last run of its 298 tests, the
cluster's entry node refused connections from early on, and the cause is unknown. Nothing about its speed is measured.

## Problem

Whatever SQL does per user must run where the user is stored, with the snapshot, failover and budgets of other queries.

## Choices in the draft

The rejected options were read, not built.

| question | chosen | rejected, and why |
|---|---|---|
| Versions | DataFusion 55, its `pg_catalog` crate and pgwire 0.41, with a second Arrow | DataFusion 56 matches our Arrow, but has no `pg_catalog`. |
| Where to cut a plan | On the logical plan, by tracking which columns equal `user_id`, and whether an outer join made them nullable | At DataFusion's exchanges, which would leave the decision to shuffle to its optimizer. |
| What a node receives | The statement and its scope. It plans again and compares a hash | A serialized plan needs another large dependency. |
| How a fragment runs | One single-threaded plan per 500,000 events, on the scan threads, over rows sorted by user and time | DataFusion's own partitions would bypass the scan threads' priorities. |
| `count(DISTINCT user_id)` | A count per unit, summed | The built-in partial state is a set of ids: a shuffle. |

## Traps found in the libraries' source

- The PostgreSQL compatibility parser replaces some subqueries by null. The draft uses it only for the system catalog.
- Integer `+`, `-`, `*` and `sum` wrap silently. The draft checks them.
- pgwire buffers messages of up to 1 GB, and does not watch the socket while a statement runs.

A development build with DataFusion took 50 to 60 CPU minutes.

## Missing

Standalone tables, `attributed_touches`, takeovers of slow scans, the workbench page and the manual. Time zones, `USING`
in outer joins and `median` of integers are suspected to differ from PostgreSQL; the draft has tests for them.
