# `round` keeps a narrow type, and a correlated count over `pg_catalog` is null (open)

**Found by** an independent model test of the fixes of SQL.

**How it shows.** `round(length(channel), 1) / 4` is 1, and not 1.25. `bid * 0.1 IN (4.9, round(7.2::real))` misses 4.9, which is a regression of [the fix of mixed operands](bug-sql-mixed-operands.md).
A subquery that counts a table's rows in `pg_attribute` returns null.

**Cause.** `round` widens only a `bigint`, where PostgreSQL returns a `numeric` or a `float8`. The cause of the null was not examined.

**Why it is open.** No fix was tried, since no tester could have followed it. The fix of mixed operands stays, because it corrects far more common statements.

**Test.** `sql/test_operand_type_differences.py`.
