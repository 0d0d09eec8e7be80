# Batches that shared a segment were compared as one batch

**Found by** an independent model test of the core.

**How it showed.** Two senders sent one `event_id` at the same time, and only one copy had the key. The copy with the higher sequence was sometimes the one stored.

**Cause.** A replica gave all rows of a segment one origin, so the rules for repeated rows depended on which batches the writer had grouped.

**Fix.** Each batch has its own origin. The segments of earlier releases keep one, since some replicas have already applied them.

**Cost.** A few more bits for each row between the holders and the replicas.

**Test.** `test_batches_of_one_segment.py`.
