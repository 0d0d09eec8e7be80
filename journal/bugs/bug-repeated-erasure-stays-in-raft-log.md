# A repeated erasure put the user id back in the Raft log

Found by an independent model review of the code. The request was repeated with its idempotency key after the purge, and the
status stayed complete.

**Cause.** The repeated command returns early, but its entry has the ids.

**Fix.** It raises the redacted index of its deletion, so the status is pending until the voters have discarded the entry.

**Test.** `a_repeated_erasure_leaves_the_raft_log` in `crates/cluster/tests/data_plane/purges.rs`.
