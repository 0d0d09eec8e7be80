# Some valid operands end in errors without a rewrite

**Found by** the generator of expressions, and an independent test of the changes to SQL.

**How it shows.** `revenue % 0.5 BETWEEN '2.25' AND '30'` fails in a cast. `revenue * revenue * 1e12` overflows, and `@>` of nested arrays fails in `contains_items`; 0.5.0 answered these two.

**Cause.** A quoted constant gets the type of the remainder, which has no integer digits. `expand_exponent` spells out the zeros, which then count among the 38 digits of the product. `find_comparison_type` rejects nested items.

**Fix.** A quoted constant beside a decimal has 38 digits. The zeros of a constant factor lower the scale of the product, down to 0. `@>` compares the innermost items, as in PostgreSQL.

**Test.** `test_operand_conversions.py`, `postgres_answers.sql`.
