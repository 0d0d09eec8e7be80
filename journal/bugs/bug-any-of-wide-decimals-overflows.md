# A quoted `ANY` of a product and a large constant overflows (open)

**Found by** a tester who compared 1,209 random expressions with PostgreSQL. [The common type of the items](bug-sql-mixed-operands.md) repaired 136 of them, and broke three.

**How it shows.** `'1.0' = ANY (ARRAY[revenue * revenue, 1e20])` fails with an error about `Decimal128(38, 24)`.

**Cause.** The product has 24 places, so the common type has only 14 other digits. Release 0.5.0 fails too. No fix was tried.

**Test.** `sql/test_any_of_wide_decimals.py` (xfail).
