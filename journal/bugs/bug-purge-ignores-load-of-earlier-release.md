# A purge ignored a load that was open before an erasure of 0.3.0

Found by an independent model test of the operator's tools. The status was complete while the staged slices had the user.

**Cause.** A deletion in an old checkpoint has no record of the loads that preceded it, and none was assumed.

**Fix.** Every load of that checkpoint counts as earlier.

**Cost.** One that in fact began later also keeps the purge pending. So that an upgrade aborts few of those, they are aborted
23.5 hours after the deletion instead of 12, just before the catalog forgets it.

**Test.** `a_load_of_an_earlier_release_blocks_the_purge_of_a_deletion_without_a_record` in `crates/catalog/src/state/purges.rs`.
