# `Nov 13 09:15:00` was stored in the year 2009

Found by an independent model test of the connectors. `+05 30` was likewise read as `+05:00`.

**Cause.** A year may have two digits, and a colon may follow it for Apache's logs. Text after an offset was taken for a zone's name.

**Fix.** Two digits before a colon are a year only if a whole time follows. A zone's name cannot start with a digit.

**Test.** `checks/regressions/input/test_timestamp_without_year.py`.
