# The columns of an aborted load stay if it created the dataset

**Found by** an independent model test of load schemas. Open.

**How it shows.** Two loads begin in a missing dataset. The first is aborted, and the dataset keeps its properties, without values.

**Cause.** The creator's properties are the dataset's at once, and a provisional dataset is dropped only with its last load.

**Failed attempt.** The dataset was created without properties, so that the creator added them with its commit like any other load. The script
passed, but an `ingest` during that first load was refused for its unknown columns. That is worse than an empty property.

**Not built.** Removing the properties at the abort. Another load may have read its slices with them, and a schema only grows.

**Test.** `aborted_creator_leaves_columns` is expected to fail.
