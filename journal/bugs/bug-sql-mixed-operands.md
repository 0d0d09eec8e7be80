# Lists of arrays and some conversions give other rows than PostgreSQL

**Found by** a tester. It is open.

**How it shows.** Five conditions select other rows without an error.

**Cause.** From the code and the answers:

- `compare_computed_items` leaves a list of computed arrays to DataFusion, which intersects two lists as if different items had different values.
- A `real` times or plus an integer is computed as `real`, and in PostgreSQL as `float8`. That now includes `coalesce(ratio, 0) * 10`.
- `= ANY (ARRAY[...])` becomes `IN` before the items get the common type of the array.
- A simple `CASE` distinguishes a `real` `-0` from `0`.
- A quoted value of `IN` gets one common type, while PostgreSQL gives it the type of each column in turn.

**Test.** `sql/test_mixed_operands.py`.
