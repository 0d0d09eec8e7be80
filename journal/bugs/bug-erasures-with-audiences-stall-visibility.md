# Erasures beside many audiences stalled visibility

**Found by** an independent model test of tables and access.

**Symptom.** After 200 erasures in a dataset with 100 audiences, a batch of another dataset was not visible for minutes.

**Cause.** An erasure commits once for each user table, and every store passed each of these commits as a job of its own.

**Fix.** A store skips whole epochs whose loads and deletions belong to other datasets, and applies the consecutive
deletions of an epoch in one job, up to 64 of its own. The commits are unchanged, since voters replay older logs.

**Cost.** None known. Erasures still have no back-pressure, and each store still reads the record of every commit.

**Test.** `the_deletions_of_an_epoch_take_one_job_in_each_store`.
