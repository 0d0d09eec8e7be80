# A correlated `WITH` query read an inner table with the alias of the outer one

**Found by** an independent comparison with PostgreSQL and release 0.5.0.

**How it showed.** Its outer column had the values of the table around its use, not of that around its definition.

**Cause.** DataFusion copies the query to each use, and its outer references are only names.

**Fix.** A reference that two queries around the use could satisfy is refused.

**Cost.** It is also refused where the inner table was meant. Stored views are checked when they are created, so older ones are not.

**Test.** `test_condition_placement.py`.
