# `Nov 13 09:15:00+01:00` loaded as the year 2009

**Found by** an independent model's test of recent fixes.

**How it showed.** The load succeeded. 0.5.0 has it too.

**Cause.** The colon of the offset counted as the third one of Apache's form.

**Fix.** Only the colons before the offset count.

**Test.** `test_timestamp_with_offset_without_year.py`.
