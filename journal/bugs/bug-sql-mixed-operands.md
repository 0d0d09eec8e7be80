# Lists of arrays and some conversions give other rows than PostgreSQL

**Found by** a tester.

**How it shows.** Five conditions select other rows without an error.

**Cause.** From the code and the answers:

- `compare_computed_items` leaves a list of computed arrays to DataFusion, which intersects two lists as if different items had different values.
- A `real` times or plus an integer is computed as `real`, and in PostgreSQL as `float8`. That now includes `coalesce(ratio, 0) * 10`.
- `= ANY (ARRAY[...])` becomes `IN` before the items get the common type of the array.
- A simple `CASE` distinguishes a `real` `-0` from `0`.
- A quoted value of `IN` gets one common type, while PostgreSQL gives it the type of each column in turn.

**Fix.** In that order:

- `compare_items` also takes the arrays and rows of an `IN`.
- An integer beside a `real` becomes `float8`. A `real` divided by a `real` zero now fails too, where it gave infinity.
- The items of `ANY` and `ALL` get their common type first if one is a `real` or a time. The planner now expands `< ANY` and its kin, since only it knows the types.
- The operands of `WHEN` lose the sign of their zero, too.
- An `IN` of a quoted value is split into one list for each type.

**Cost.** `x < ANY (ARRAY[a, b])` with computed items is refused as the left operand of another such comparison, or in a comparison of rows: the planner's copies would multiply unseen.

**Still open.** Two arrays differ if one has `-0` or `24 hours` where the other has `0` or `1 day` (`sql/test_equal_array_items.py`).

**Test.** `sql/test_mixed_operands.py`, `sql/postgres_answers.sql`.

**What the first fix got wrong.** The check of a `real` quotient took every NaN and infinity for a zero divisor, as that of `float8` did. A tester found it. It now looks at the operands.
It also split a quoted `= ANY` like an `IN`, so that `'1.0' = ANY (ARRAY[revenue, '1'])` compared texts; the items of such an array now get their common type first.
