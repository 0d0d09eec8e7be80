# A store with a pending purge was flushed at every interval

Found by a model's reading of the code.

**Cause.** The size of a store's files decided whether a merge had changed them. That missed a merge without output, so a
pending purge was made a reason to flush as well.

**Fix.** The store reports whether a merge has replaced files since the last flush.

**Test.** `a_merge_changes_the_files_until_the_next_flush_even_without_output` in `crates/storage/tests/store/deletions.rs`.
