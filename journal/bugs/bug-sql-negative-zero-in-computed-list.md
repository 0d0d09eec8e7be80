# -0 does not match 0 in a computed list of `IN`

**Found by** an independent test of the changes to SQL.

**How it shows.** `bid * 0::float8 IN (0, bid + 1000)` omits the rows with a negative `bid`.

**Cause.** Such a list [runs as `ANY`](bug-sql-case-in-list.md), and `compare_items` uses the total order of floats.

**Fix.** `compare_items` and `contains_items` replace -0 before they compare.

**Test.** `test_operand_conversions.py`, `postgres_answers.sql`.
