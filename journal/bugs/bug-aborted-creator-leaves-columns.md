# The columns of an aborted load stay if it created the dataset

**Found by** an independent model test of load schemas. Open.

**How it shows.** Two loads begin in a missing dataset. The first is aborted, and the dataset keeps its properties, without values.

**Cause.** The creator's properties are the dataset's at once, and a provisional dataset is dropped only with its last load.

**Failed attempt.** The dataset was created without properties, so that the creator added them with its commit like any other load. The script
passed, but an `ingest` during that first load was refused for its unknown columns. That is worse than an empty property.

**Second failed attempt.** Each load of a provisional dataset recorded its whole definition, and the creator's abort cleared the dataset's
properties. That breaks the invariant that a schema only grows. With its assertion lifted the script passed, but:

- A load that had staged a slice with the creator's column could not commit. It does on 0.3.0.
- A live batch that raced with the abort was acknowledged although the dataset had lost its property. Six seconds later, its 5,000 events
  were not visible, and the snapshot was still 0.

**Test.** `aborted_creator_leaves_columns` is expected to fail.
