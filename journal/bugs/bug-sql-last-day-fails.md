# A result with the time 9999-12-31 failed

**Found by** an independent model's test of recent fixes.

**How it showed.** The usual open end of an interval was an error in psql. 0.5.0 sent it.

**Cause.** The fix of the offsets' minutes formats times with `jiff`, whose range ends on 9999-12-30.

**Fix.** A later time is formatted as the same day of an earlier cycle of 400 years.

**Test.** `test_last_day.py`.
