# `< ANY` of an array ignored its nulls, and `||` did not parse its text

**Found by** statements written to check the fix for [array constants](bug-sql-array-text.md).

**How it showed.** `bid < ANY (ARRAY[3, NULL])` was false for null, and `'{a}'::text[] || '{b,c}'` had two items.

**Cause.** DataFusion compares with the largest item, and appends text as one item.

**Fix.** Listed items are compared one by one, and text beside an array is parsed.

**Cost.** None known.

**Test.** `postgres_answers.sql`.
