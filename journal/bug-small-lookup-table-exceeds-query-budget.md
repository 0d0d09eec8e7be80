# A lookup table of 10 MB exceeds the memory budget of a query

Found by an independent model test of the fix that [charges derived columns](bug-computed-properties-exceed-query-budget.md). A count
with a condition on a text column of 200,000 distinct values gets 413 on a 1 GB node with 6 million events. So does one with a
million values on a 4 GB node with 30 million. Before that fix both were answered, with peaks of 557 MB and 2.0 GB.

**Cause.** Each run's mapping has its own copy of the values that occur in it. `derive_fields` keeps all mappings until the scan ends
and charges their sum, which grows with the stored data.

**Open; no fix was attempted.** The charge stays, because without it one query could end a node. The mappings should share the
table's values, or be built and released run by run.

**Test.** The script is expected to fail.
