# One time in a column of dates makes `::date` of the others a day early

**Found by** an independent model's test of recent fixes.

**How it showed.** It needs a standalone table that is put with a `--timezone` east of UTC. 0.5.0 kept the dates.

**Cause.** Readers spell a midnight as a date, so the fix of hourly tables also converts real dates to instants in UTC, and a cast of text to `date` ignores the zone.

**Open.** Storing the offset would break the order of the text. The earlier bug misplaced every midnight of an hourly table, which is the commoner file, so its fix stays. `::timestamptz::date` is right.

**Test.** `test_dates_beside_times.py`, an expected failure.
