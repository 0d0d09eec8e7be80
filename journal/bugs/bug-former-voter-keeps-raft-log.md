# A crash could leave a former voter's Raft log

Suspected by an independent model test, from reading the code; not seen on a running cluster.

**Cause.** A node gives up its role as a voter before it deletes its log. After a crash in between, nothing removed or
redacted those files, and the purge status ignored them.

**Fix.** A member that boots without that role removes the directory.

**Test.** `log_of_a_former_voter_is_removed_at_boot` in `crates/catalog/tests/cluster/recovery.rs`.
