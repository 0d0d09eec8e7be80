# A load of events adopted the commit of a table

**Found by** an independent model test of the write path.

**How it showed.** `load` with the key of a table load exited with 0 and stored nothing.

**Cause.** See `bug-load-reuses-key-of-multipart-load.md`.

**Fix.** The same. The dataset is also compared before the proposal, which would otherwise discard an open table load with
another fingerprint.

**Cost.** None measured.

**Test.** `a_key_returns_only_the_load_of_the_same_request` in `crates/cluster/tests/data_plane/loads.rs`.
