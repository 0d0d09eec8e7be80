# A frequent schedule never showed its error

**Found by** an independent test of the live feed.

**How it showed.** A schedule with an interval of five minutes whose uploads all got 503 had no `last_error` after 750 s.

**Cause.** After ten minutes the runner skipped to the newest due time, which restarted the ten minutes of retries.

**Fix.** The retries belong to the oldest unfinished due time.

**Cost.** None.

**Tests.** `faults/test_frequent_schedule_hides_error.py`.
