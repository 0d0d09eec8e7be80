# A view was in no backup after the view below it had moved to another dataset

**Found by** an independent model test of the operator's tools.

**How it showed.** The view still answered, but the backup lacked it, and a rename of its column succeeded and broke it.

**Cause.** Its datasets were fixed when it was saved, although they include those of the views that it reads.

**Fix.** The catalog derives them again for every view above one that is saved. Commands of earlier releases have no binding, so their replay is unchanged.

**Limit.** A view of an earlier release only gains datasets, and only from views of its own owner, until it is replaced.

**Test.** `test_backup_of_repointed_view.py`.
