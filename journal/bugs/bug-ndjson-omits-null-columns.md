# NDJSON omitted columns that were null in every row

**Found by** an independent model test of the clients. A table lost its empty column in an export and a `put`.

**Cause.** Tables and flat results were written like events, without their nulls.

**Fix.** They have an explicit `null`.

**Cost.** Larger files for sparse rows.

**Test.** `ndjson_has_the_columns_that_are_null_in_every_row`.
