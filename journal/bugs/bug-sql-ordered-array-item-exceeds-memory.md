# `(array_agg(x ORDER BY y))[2]` of a large group exceeds the memory budget

**Found by** an independent model's test of recent fixes.

**How it showed.** It is refused at 2.5 million events, which 0.5.0 answered in 0.7 s. `[1]` is unaffected.

**Cause.** It is no longer planned as `nth_value`, which ignored `DISTINCT`, so all values are collected.

**Fix.** Without `DISTINCT`, a constant subscript is planned as an own `nth_value`, which keeps only its first rows and needs no sorted input. Ties keep their order of arrival, so `[2]` and `[3]`
are different rows. With `DISTINCT`, a slice or a computed subscript, all values are still collected.

**Test.** `test_ordered_array_item.py`, `test_array_subscripts.py`.
