# The days of a difference of timestamps were hours

**Found by** reading the manual, which listed it as deliberate.

**How it showed.** Adding a difference of eight days across a change of the clocks was an hour off. A window ordered by a difference, and its negation, failed.

**Cause.** Arrow's duration has no days, and DataFusion supports it in few places.

**Fix.** A cast to an interval turns each 24 hours into a day. A `RANGE` frame without offsets runs as `GROUPS`. Sums and multiples still carry hours into days.

**Test.** `postgres_answers.sql`.
