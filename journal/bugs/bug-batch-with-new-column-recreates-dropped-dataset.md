# A batch with a new column created a dropped dataset again

**Found by** an independent model test of the core. A drop during the parse of a batch with `?add_columns=true` was acknowledged, and the
dataset then returned with only that batch, and without its time to live.

**Cause.** The column was added by `ExtendDataset`, which names its dataset and creates a missing one.

**Fix.** The commit adds the column, and identifies the dataset by its id (`bug-refused-batch-leaves-added-column.md`).

**Test.** `batch_with_new_column_recreates_dropped_dataset`.
