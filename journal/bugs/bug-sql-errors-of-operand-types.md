# Some valid operands end in errors without a rewrite (open)

**Found by** the generator of expressions, and an independent test of the changes to SQL.

**How it shows.** `revenue % 0.5 BETWEEN '2.25' AND '30'` fails in a cast. `revenue * revenue * 1e12` overflows, and `@>` of nested arrays fails in `contains_items`; 0.5.0 answered these two.

**Cause.** A quoted constant gets the type of the remainder, which has no integer digits. `expand_exponent` spells out the zeros, which then count among the 38 digits of the product. `find_comparison_type` rejects nested items.

**Test.** `test_operand_conversions.py` (xfail).
