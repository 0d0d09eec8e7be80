# Calls that differed only by the cast of a constant were taken for one

**Found by** an independent model's test of recent fixes.

**How it showed.** `unnest(ARRAY[bid / 2::float8])` returned the values of `unnest(ARRAY[bid / 2])` beside it. 0.5.0 has it too.

**Cause.** DataFusion identifies calls by names that omit casts, and only casts of columns had a label.

**Fix.** The cast of a number gets a label in a product or quotient of a column. Elsewhere it has none, since many clauses accept only a plain constant.

**Test.** `test_unnest_calls_differ_by_cast`.
