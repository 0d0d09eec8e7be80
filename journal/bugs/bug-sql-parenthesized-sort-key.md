# `ORDER BY (name)` sorted by the input of that name

**Found by** an independent model's test of recent fixes.

**How it showed.** `SELECT -budget AS budget ... ORDER BY (budget)` had the reverse order.

**Cause.** A name in parentheses counted as an expression.

**Fix.** The parentheses are removed first.

**Test.** `test_parenthesized_sort_key_is_output`.
