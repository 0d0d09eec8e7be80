# A cast of an array ignored the session's zone, and truncated

**Found by** an independent model's test of recent fixes.

**How it showed.** `ARRAY[timestamp]::timestamp[]` was in UTC, and `ARRAY[1.5]::int[]` was 1. 0.5.0 has it too.

**Cause.** Only casts of single values were corrected.

**Fix.** A cast of listed items applies to each. For a computed array, a cast that would drop a zone or truncate is refused.

**Test.** `test_array_cast_follows_zone`, `test_array_cast_rounds_its_items`, `test_inexact_cast_of_computed_array_is_refused`.
