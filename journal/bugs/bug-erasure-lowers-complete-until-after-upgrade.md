# An erasure lowered `complete_until` in a dataset of release 0.2.0

Found by an independent model test of the operator's tools. Erasing the user with the latest event reopened other users' periods.

**Cause.** Commits of that release have no latest timestamp, so each query finds it among the events that are still visible.

**Fix.** Before an erasure, a replacement or a new time to live, the node finds it with a query and records it in the catalog.
A time to live that was set before the upgrade can still lower it, once the latest event itself expires.

**Cost.** One short query for each such request, which then needs every partition, until the dataset has an event from after
the upgrade.

**Test.** `a_data_directory_and_a_backup_of_the_second_release_open` in `crates/userseq/tests/commands/upgrade.rs`.
