# The midnights of an hourly table were read in another zone than its other hours

**Found by** an independent model that worked as an analyst.

**How it showed.** 24 hours from pandas, without a zone, were 23 distinct `timestamptz` values in New York.

**Cause.** A midnight without a zone is stored as a date, since pandas has no other type for dates, and the other hours as times in UTC. SQL reads a date in the session's zone.

**Fix.** A standalone table is read whole, so a column with both gets times for its dates too.

**Limit.** Stored tables keep their text until they are put again. Properties of events and tables with a key still store a midnight as a date.

**Test.** `test_midnight_in_hourly_table.py`.
