# `ORDER BY (1)` sorted by a constant

**Found by** a tester.

**How it showed.** The rows were not sorted, and `DISTINCT ON ((1))` kept one row.

**Cause.** PostgreSQL's grammar drops parentheses. Here they were removed only around a name, and only in the `ORDER BY` of a plain `SELECT`.

**Fix.** They are removed around names and positions in every `ORDER BY` of a query, in `DISTINCT ON`, `GROUP BY` and grouping sets. `GROUP BY (1, 2)` is `GROUP BY 1, 2`.

**Test.** `test_parenthesized_positions.py`.
