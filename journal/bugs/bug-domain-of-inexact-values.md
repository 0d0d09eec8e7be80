# A correlated subquery found no rows for an outer value from a sum of floats

**Found by** an independent comparison with PostgreSQL and release 0.5.0.

**How it showed.** The count was 0 for most rows whose value came from a window of `stddev`.

**Cause.** The distinct outer values come from a second run, whose last digits differ. The refusal saw only plain aggregates, and only columns of type float.

**Fix.** `plan/repeatable.rs` follows each column to its sources, through casts, windows, unions and scalar subqueries.

**Cost.** `sum(float)::numeric` is refused as an outer value, even if rounded. Comparisons and ranks of such sums count as exact, although a near tie can differ between the runs.

**Test.** `test_domain_of_floats.py`.
