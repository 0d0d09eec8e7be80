# A dropped dataset's files stayed while tables changed

Found by an independent model test of the write path. With an audience saved every 3 s, they were still there after a minute.

**Cause.** Unused directories were removed when the wait for a change of the datasets timed out, and each change restarted
the wait.

**Fix.** The interval counts from the last removal.

**Test.** `dropped_files_are_removed_while_datasets_keep_changing` in `crates/cluster/tests/data_plane/purges.rs`.
