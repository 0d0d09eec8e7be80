# Computed arrays ignored nulls

**Found by** the generator of expressions.

**How it showed.** `= ANY` was false for null, `@>` matched a null item or a null array, `array_remove` of a null returned no array, and a negative subscript counted from the end.

**Cause.** These are DataFusion's definitions. The [earlier fix](bug-sql-array-comparisons.md) covered only listed items and constant subscripts.

**Fix.** `functions/compare_items.rs` implements `ANY`, `ALL` and `@>`. A computed subscript is clamped to 0, as is the length of `lpad` and `rpad`, where a negative one panicked.

**Test.** `postgres_answers.sql`.
