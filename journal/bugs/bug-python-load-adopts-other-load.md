# Python's load adopted another load

**Found by** an independent model test of leads from a reading of the code.

**How it showed.** `Client.load` with the key of a multi-part load returned that commit, and stored nothing.

**Cause.** See `bug-load-reuses-key-of-multipart-load.md`.

**Fix.** The same; the client is unchanged.

**Cost.** None measured.

**Test.** `a_key_returns_only_the_load_of_the_same_request` in `crates/cluster/tests/data_plane/loads.rs`.
