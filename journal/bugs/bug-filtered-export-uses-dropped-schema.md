# An export filtered by a dropped dataset's schema

Found by an independent model test of recorded histories. A stale node bound the matcher to another property. The export
now resolves it in the dataset that it reads; see [the shared fix and its
test](bug-recreated-dataset-answers-old-snapshot.md).
