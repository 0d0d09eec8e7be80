# One time in a column of dates makes `::date` of the others a day early

**Found by** an independent model's test of recent fixes.

**How it showed.** It needs a standalone table that is put with a `--timezone` east of UTC. 0.5.0 kept the dates.

**Cause.** Readers spell a midnight as a date, so the fix of hourly tables also converts real dates to instants in UTC, and a cast of text to `date` ignores the zone.

**Fix.** The reader records the columns in which it has spelled a timestamp as a date, with the zone of that midnight, and only those get times. Storing the offset instead would have broken the
order of the text. The zone also keeps `--timezone` from shifting the midnights of Spark.

**Test.** `test_dates_beside_times.py`.
