# A long erasure took a node past its memory limit, and again after a restart

**Found by** an independent model test of the operator's tools. With 20 million events and a limit of 400 MB, `erase --users-file` of 1.2 million ids
(293 commits) took the node past 600 MB.

**Cause.** Each deletion stored a full copy of the cumulative bitmaps of every run that it touched, for as long as its snapshot was retained, and the manifest
encoded all of them. That is one bit per stored row and commit. Loads that replace rows did the same.

**Fix.** A run keeps the bitmaps of its newest mask. Each earlier mask is its difference from the next, at a few bytes per newly hidden row
(`MaskHistory`), in memory and in the manifest. The bitmaps of the previous mask and of the one last computed stay cached, so a run has at most three,
besides those of running queries.

**Measured.** The same case now peaks at 299 MB (debug build, one run).

**Not chosen.** Sharing unchanged sections between masks gains nothing when each commit has 4,096 users, who touch most sections. Dropping the masks
inside an epoch leaves one copy per epoch, without a bound under a pin.

**Cost.** The first read of an older snapshot copies the newest bitmaps and subtracts the differences. A manifest of an earlier release is still decoded whole, once.

**Tests.** `many_erasures_keep_every_snapshot_in_less_than_a_bitmap_each`, and `test_long_erasure_stays_within_memory_limit` (slow).
