# Two loads that rejected different ties merged two rows

**Found by** an independent model test of earlier leads.

**How it showed.** Two loads of one file dropped different columns, and so rejected different rows. The stored event had values of both rows, with no refusal.

**Cause.** The file's digest covered only users, timestamps and types, which were equal.

**Fix.** With `--rejected-rows`, the digest also has a checksum of the numbers of the rows that were read.

**Cost.** One hash for each row of such a load.

**Limit.** A digest of 0.5.0 has no such checksum until its file is loaded again.

**Test.** `test_rejected_rows_merge_events.py`.
