# A joining node with a wrong clock postponed schedules

**Found by** an independent test of the live feed.

**How it showed.** A node whose clock was a year ahead joined, ran an hourly schedule for a due time of next year, and so stopped it for a year
without an error.

**Cause.** It looked for due runs before its first reading of another clock.

**Fix.** A node runs no schedule until it has read the clock of another member, unless no other is up.

**Cost.** A node that can read no other clock runs no schedules.

**Tests.** `faults/test_wrong_clock_postpones_schedule.py`.
