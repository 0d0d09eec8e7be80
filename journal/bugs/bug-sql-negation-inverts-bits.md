# A negation was distributed over `&`

**Found by** the generator of expressions.

**How it showed.** `-(bid & 5)` had other values.

**Cause.** DataFusion's simplifier applies the laws of bitwise NOT to a negation.

**Fix.** The negation of an integer is a checked subtraction, which the simplifier does not know.

**Test.** `postgres_answers.sql`.
