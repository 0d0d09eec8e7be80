# A file with ids doubles the events of release 0.4.0

**Found by** a tester.

**How it showed.** Release 0.4.0 loaded 100 clicks without ids. After the upgrade, `load` refused them with ids and a corrected cost, but `ingest` left 200 events without a warning. Release 0.5.0 does the same.

**Cause.** The write history decides between a load and batches, and it lacks the rows of releases up to 0.4.0. Batches are matched with those only by value.

**Fix.** No row of a file is compared by value any more. One that lies before `loaded_until`, where the history may lack rows, makes the file's [one commit](../ingested-files.md#one-commit-for-each-file) a load.

**Test.** `identity/test_ingest_beside_upgraded_rows.py`.
