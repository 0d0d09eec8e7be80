# The backup of a sparse dataset exhausted every node

**Found by** an independent model test of stress.

**Symptom.** `userseq backup` of 14 MB of events with 1,000 sparse properties took a node with `--memory-limit 1GB` past
2 GB. The client failed over, and ended the other nodes too.

**Cause.** An export made every property dense for 65,536 rows, and held pages and row groups of a million such rows.

**Fix.** Pages keep sparse properties sparse, and [pages and batches are sized by bytes](bug-export-of-long-strings-panics.md),
counting every null of a batch. A Parquet row group ends at twice the size of a page plus 64 KiB per column.

**Not chosen.** A limit on the writer's total memory would end a row group after every batch of a wide dataset, and the
footer, which stays in memory, grows by every column of every row group.

**Cost.** Wide datasets are exported in batches of a few hundred rows under a small limit.

**Test.** `batches_are_bounded_once_repeated_strings_and_nulls_are_expanded` and `a_row_group_leaves_memory_at_its_byte_limit`.
