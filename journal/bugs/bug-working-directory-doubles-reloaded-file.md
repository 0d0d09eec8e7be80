# A file counts twice if it is loaded from `run_id=1/` and `run_id=2/`

Open. **Found by** an independent model test of the clients. Release 0.3.0 counts it once if both commands name only `events.csv`.

**Cause.** Partition values [come from the absolute path](bug-partition-depends-on-working-directory.md), so the first load creates the
property `run_id`, and the rows of the two copies differ in it.

**No fix exists.** The same commands and bytes are two partitions of a table, such as `campaign=1/` and `campaign=2/`, whose equal rows
are distinct events. Ignoring the directories above the working directory would lose one of them, and make one file's events depend on
how its path is spelled. An existing dataset without that property ignores the directory.

**Test.** `working_directory_doubles_reloaded_file` is expected to fail.
