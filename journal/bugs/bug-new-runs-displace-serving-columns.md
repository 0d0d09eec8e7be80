# The output of a merge or a load displaced the columns that scans were reading

Found by a tester, from reading the code, and then shown by the test below. In a cache with little room, scans read the serving base from disk
between the preparation of new runs and their publication, which is long on a busy node.

**Cause.** The warm-up of new runs dated their columns 16 capacities into the future, and had no budget. They thus outranked every column in use.

**Fix.** They displace only what is not in use, and their warm-up stops when nothing of that is left. At the publication, the columns of a merge's inputs
become the first to be evicted. What did not fit is read once afterwards.

**Test.** `new_runs_displace_no_serving_column_and_replace_those_of_a_merge_after_it` in `crates/storage/tests/store/caching.rs`.
