# Parsing, parameters and plans took nodes past their memory limit

**Found by** an independent model test of SQL, and one of the limits.

**How it showed.** A `WITH` query with 40,000 constants and 160 uses killed three nodes. So did a list of 400,000 integers, a text of 1 MB used 4,000 times, and 40 concurrent `VALUES`.

**Cause.** Nothing was charged before execution. The check of complexity gave constants no size, and itself copied the plan for each use.

**Fix.** Tokens, parameters, copied definitions and the plan are charged by estimates before they are allocated, on every node that plans. The check copies nothing. See [the design](../sql-statement-bounds.md).

**Cost.** A statement can get 413 or 429 while it is planned.

**Test.** `test_sql_plan_exceeds_memory.py`, `test_parameter_stays_within_memory_limit`, `test_statement_limits.py`.
