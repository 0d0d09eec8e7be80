# A load committed an unfinished multi-part load with its key

**Found by** an independent model test of the write path.

**How it showed.** `load` exited with 0, committed two of the three parts of another load, and dropped its own rows.

**Cause.** See `bug-load-reuses-key-of-multipart-load.md`.

**Fix.** The same.

**Cost.** None measured.

**Test.** `a_key_returns_only_the_load_of_the_same_request` in `crates/cluster/tests/data_plane/loads.rs`.
