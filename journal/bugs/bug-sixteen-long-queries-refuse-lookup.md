# Sixteen long queries got every lookup refused

**Found by** a model review of [the fix for eight long scans](bug-eight-long-scans-block-lookups.md). A `timeline` waited 8 s and got 429.

**Cause.** One admission queue started a query only when one of sixteen had finished, whatever its cost.

**Fix.** `timeline` queries have their own queue. Admitting one more query of any kind whenever none has finished for a second was
not built: a backlog of long funnels would take those slots too. Scans still wait for each other, as the manual states.

**Cost.** Up to twice as many queries run at a time, of which half read one user.

**Tests.** `sixteen_long_queries_refuse_lookup` and `a_timeline_does_not_wait_for_running_scans`.
