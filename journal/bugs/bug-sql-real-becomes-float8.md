# A `real` beside other operands becomes `float8`

**Found by** an independent test of the changes to SQL.

**How it shows.** `4.9::real = '4.9'` is false, and `coalesce`, `greatest` or a `UNION` of `real` values gives 4.900000095367432. 0.5.0 was right.

**Cause.** `find_common_type` returns `float8` for any float. In PostgreSQL it is `real` unless an operand is `float8`.

**Fix.** The common type is `real` unless an operand is `float8`. Only a comparison with another type of number uses `float8` (`find_operator_type`).

**Test.** `test_operand_conversions.py`, `postgres_answers.sql`.
