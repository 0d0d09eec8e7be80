# A small lookup table exceeded the query budget

**Found by** an independent model test of the [charge for mappings](bug-computed-properties-exceed-query-budget.md), which caused it.

**Symptom.** A count with a condition on 200,000 product titles, over 6 million events, got 413 on a node of 1 GB.
So did one with a million titles and 30 million events on 4 GB. Before the charge both were answered, with peaks of 557 MB and 2.0 GB.

**Cause.** Each run has its own mapping from keys to titles. A scan pinned those of all runs until it ended, so its charge grew with the
number of runs.

**Fix.** The last attempt of a scan that exceeds its budget, which runs on one thread, pins and is charged for only the mappings of its
current unit (`engine/src/derived/mappings.rs`). The others are ordinary entries of the column cache. A run in memory keeps its mappings
itself, so those stay charged. A node with one thread now makes that attempt too, if the query has a derived field.

**Measured** with a development build: the first case is answered with a peak of 528 MB. The second was not run again.

**Not chosen.** One dictionary for all runs would leave each run its table of keys, so the charge would still grow with the runs.

**Cost.** Such a query first fails once and then runs on one thread. A mapping that the cache has evicted is built again. A query whose
mappings for one unit exceed the budget still gets 413, after one more attempt. Queries that fitted are unchanged.

**Test.** `a_sequential_scan_is_charged_for_the_mappings_of_one_unit`, and the script `small_lookup_table_exceeds_query_budget`.
