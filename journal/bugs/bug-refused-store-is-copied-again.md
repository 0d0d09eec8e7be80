# A store that `abandon-data` refused was copied again

**Found by** an independent model test of [the stores of former replicas](bug-returning-member-deletes-last-copy.md).

**How it showed.** A former replica lacked an erasure, and the replicas had no store. The command named a directory, and after its removal
another one on the same node, six times.

**Cause.** The replicas copied that store although they could not continue from it, and their copies then supplied each other.

**Fix.** A node does not offer a released store of the catalog's history that has an obstacle, so the refusal names the former replica.

**Tests.** `refused_store_is_copied_again` and `a_former_replica_that_lacks_an_erasure_is_not_copied`.
