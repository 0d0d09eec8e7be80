# `generate_series` ignores `WITH ORDINALITY`

**Found by** a tester.

**How it showed.** `SELECT *` had one column, and no error. `unnest` refuses the clause. 0.5.0 has it too.

**Cause.** DataFusion reads the clause only for `unnest`, so every table function ignored it.

**Fix.** Every relation refuses the clause.

**Test.** `sql/test_ignored_clauses.py`.
