# One schedule of 27,000 years made Python's `list_schedules` fail

Found by an independent model test of the connectors.

**Cause.** A due time after the year 9999 has no RFC 3339 form.

**Fix.** An interval has at most 36,500 days.

**Test.** `checks/regressions/operations/test_distant_schedule_breaks_listing.py`.
