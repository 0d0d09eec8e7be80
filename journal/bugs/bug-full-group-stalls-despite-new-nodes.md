# One full replica group stopped visibility, even with new nodes

**Found by** an independent model test of nearly full disks. Three empty nodes joined and received partitions, but the full replicas kept
others, and an acknowledged batch stayed invisible. [The blocked deletion](bug-full-group-blocks-deletion.md) has the cause, the fix and the tests.

**Remaining.** Balancing follows event counts, not free space. Batches get 429 until the moves, or the operator, have freed enough.
