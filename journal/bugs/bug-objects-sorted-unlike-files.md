# An S3 prefix was read in another order than the same directory

**Found by** an independent model test of the clients.

**How it showed.** With conflicting rows in `events/` and `events-late/`, the two loads kept different rows.

**Cause.** Whole keys were compared, in which `-` and `.` precede `/`. A directory is sorted by segment.

**Fix.** Keys are compared by segment.

**Cost.** Such a prefix has its parts in another order than under 0.5.0.

**Test.** `input/test_order_of_objects.py`.
