# Functions of SQL fail on distant times

**Found by** a tester. It is open.

**How it shows.** One event in the year 1 makes `date_trunc`, `to_char` and `now() - timestamp` fail with an error.

**Cause.** DataFusion converts to 64-bit nanoseconds: `date_trunc` within its kernel, `to_char` by its first signature, and the difference because `now()` has that unit.

**Considered.** The last two need only another cast. But `date_trunc` needs a kernel of our own, and west of UTC the zero time of Go lies in 1 BC, which `to_char` would
print as the year 0 where PostgreSQL prints 1. That would trade an error for a wrong answer.

**Test.** `sql/test_distant_times.py`.
