# A load with a key such as `restore-monday` got the limit of a restore

Found by an independent model review of the fixes of release 0.4.0. No release had it.

**Result:** such a load could add 256 times as many event types as any other, so a column of ids in `event_type` was not refused.

**Cause:** a node [recognised a restore](bug-backup-with-many-event-types-cannot-be-restored.md) by the prefix of its key alone.

**Fix:** the rest of the key must be a number, and the request must have no fingerprint, as in the restores of every release. A keyed
`load` and Python's `load` always send one.

**Limit:** `load-begin` or an HTTP client with a key such as `restore-7` sends the request of a restore, and gets its limit. The
documentation reserves that form. A new field would give the restores of earlier releases the lower limit.

**Test:** `a_load_whose_key_only_resembles_that_of_a_restore_has_the_ordinary_limit` in `crates/cluster/tests/data_plane/event_types.rs`.
