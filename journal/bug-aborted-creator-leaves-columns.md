# The columns of an aborted load stay if it created the dataset

**Found by** an independent model test of load schemas. Open.

**How it shows.** Two loads begin in a missing dataset. The first is aborted, and the dataset keeps its properties, without values.

**Cause.** The creator's properties are the dataset's at once, and a provisional dataset is dropped only with its last load.

**Test.** `aborted_creator_leaves_columns` is expected to fail.
