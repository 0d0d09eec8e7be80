# Dropping a dataset failed batches of another

Seen in an independent model test: 7 of 952 batches got `no_quorum`.

**Cause.** One proposal commits the segments of several datasets, and the catalog rejects all of it if one dataset is gone.

**Fix.** The writer then proposes the other segments again. No copy of the rejected proposal can commit later, since dataset ids are not
reused. It costs one read and one more proposal after such a rejection.

**Test.** `dropping_a_dataset_fails_no_batch_of_another`.
