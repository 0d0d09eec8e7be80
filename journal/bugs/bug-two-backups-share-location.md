# Two backups in one location both succeeded, and neither restored

Found by an independent model test of earlier leads, on S3.

**Cause.** Each found the location empty, counted the events, and only then wrote its plan, without a condition. They overwrote each other's indexes.

**Fix.** The plan is created only if it is absent, and read back together with the listing, since the other backup may have finished and removed its own.
A command that finds the plan later resumes the same snapshot, which is harmless.

**Cost.** An S3 server must support `If-None-Match`, as schedules already require.

**Test.** `checks/regressions/operations/test_concurrent_backups.py`.
