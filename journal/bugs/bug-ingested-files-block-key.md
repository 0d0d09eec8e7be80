# A key cannot be declared beside a feed of files

**Found by** a tester.

**How it showed.** Beside one loop of `ingest FILE` with ids, four of four runs of `dataset put --key` failed, one after 28 s. Under 0.5.0 the first succeeded. The upgrade step for `ingest FILE` advises that command.

**Cause.** `DeclareKey` fails while any load is sealed, and repeats its scan of the whole dataset if one has committed meanwhile. Each file was a load.

**Fix.** A small file whose rows have a common id is [one live batch](../ingested-files.md#one-commit-for-each-file).

**Test.** `writes/test_ingest_beside_bulk_load.py`.
