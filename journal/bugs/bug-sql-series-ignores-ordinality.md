# `generate_series` ignores `WITH ORDINALITY`

**Found by** a tester.

**How it showed.** `SELECT *` had one column, and no error. `unnest` refuses the clause. 0.5.0 has it too.

**Cause.** Not traced. `SeriesBinder`, which plans the function in a view, does not read the clause either.

**Fix.** None yet.

**Test.** `sql/test_ignored_clauses.py`.
