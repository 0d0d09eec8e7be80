# A view reads a quoted bound of a date as an instant

**Found by** an independent test of the changes to SQL.

**How it shows.** A view with `day BETWEEN '2025-03-02' AND now()` that was saved in New York omits March 2 for a reader in UTC. 0.5.0 was right.

**Cause.** `unify_compared_values` gives all operands of `BETWEEN` and `IN` one type, so the constant becomes a `timestamptz` in the zone of the creator. PostgreSQL converts each pair alone, so there it is a date.

**Fix.** A quoted constant first gets the type of the value that it is compared with. Several constants of `IN` get one common type with it, as in PostgreSQL.

**Test.** `test_operand_conversions.py`, `postgres_answers.sql`.
