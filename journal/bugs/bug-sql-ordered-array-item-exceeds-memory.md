# `(array_agg(x ORDER BY y))[2]` of a large group exceeds the memory budget

**Found by** an independent model's test of recent fixes.

**How it showed.** It is refused at 2.5 million events, which 0.5.0 answered in 0.7 s. `[1]` is unaffected.

**Cause.** It is no longer planned as `nth_value`, which ignored `DISTINCT`, so all values are collected.

**Open.** The earlier wrong answer was worse than this refusal, so its fix stays. `nth_value` would have to keep only its first items without sorted input.

**Test.** `test_ordered_array_item.py`, an expected failure.
