# A restarted node took minutes to catch up under a feed with many ties

**Found by** the slow tests of release 0.5.0.

**How it showed.** Catching up took 111 s or more, against 20 s in 0.4.0.

**Cause.** Ties with an `event_id` were joined on a hash unless one side was 32 times smaller, and a search no longer compared the ranges of the ids first.

**Fix.** Ties with an `event_id` are [always searched in their order](../large-ties.md), after a comparison of their ranges. A debug build caught up in 9.3 s after a minute.

**Cost.** None measured.

**Test.** `test_rolling_restart_fails_no_query`.
