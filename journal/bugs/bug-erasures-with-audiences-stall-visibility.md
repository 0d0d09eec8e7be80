# Erasures beside many audiences stalled visibility

**Found by** an independent model test of tables and access.

**Symptom.** After 200 erasures in a dataset with 100 audiences, a batch of another dataset was not visible for minutes.

**Cause.** An erasure commits once for each user table, and every store passed each of these commits as a job of its own.

**Fix.** A store skips whole epochs whose loads and deletions belong to other datasets, and applies the consecutive
deletions of an epoch in one job, up to 64 of its own. The commits are unchanged, since voters replay older logs.

**Cost.** None known. Erasures still have no back-pressure, and each store still reads the record of every commit.

**Test.** `the_deletions_of_an_epoch_take_one_job_in_each_store`.

## The walk over the commits

Each store still walked all commits of an erasure, which is quadratic in the audiences. The stores of a node now share one index of each run of deletions (`replica/deletion_runs.rs`).
With 1,500 audiences, three erasures were visible after 10.6, 10.2 and 9.8 s before, and after 5.9, 6.9 and 5.8 s since, in debug builds side by side on a loaded machine. The node's CPU time fell
from 16 s to 9 s. So the walk was less than half of it: each audience has a store for each partition, and the rest was not attributed. An optimized build of the old code took 2.0 to 4.3 s with 1,000.
