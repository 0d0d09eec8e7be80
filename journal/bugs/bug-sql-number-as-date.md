# The integer 20261102 was a date in the year 57443

**Found by** an independent test that followed an analyst's week.

**How it showed.** A join of such a column to `timestamp::date` had no rows.

**Cause.** Arrow reads a number as days since 1970.

**Fix.** The conversion is refused, as in PostgreSQL, and the message names `to_date`.

**Cost.** None known.

**Test.** `test_integer_compared_with_date.py`.
