# A view reads a quoted bound of a date as an instant (open)

**Found by** an independent test of the changes to SQL.

**How it shows.** A view with `day BETWEEN '2025-03-02' AND now()` that was saved in New York omits March 2 for a reader in UTC. 0.5.0 was right.

**Cause.** `unify_compared_values` gives all operands of `BETWEEN` and `IN` one type, so the constant becomes a `timestamptz` in the zone of the creator. PostgreSQL converts each pair alone, so there it is a date.

**Test.** `test_operand_conversions.py` (xfail).
