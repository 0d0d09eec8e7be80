# `'{a,b}'::text[]` was an array of one string

**Found by** an independent test of SQL against PostgreSQL.

**How it showed.** `= ANY` of it counted 0.

**Cause.** Arrow's cast wraps a value in a list.

**Fix.** A constant is parsed wherever it stands for an array, and a cast of computed text is refused.

**Cost.** None known.

**Test.** `test_array_literals.py`.
