# Returning directory hides member from purge

**Found by** an independent model test of membership.

**How it showed.** Two nodes were down, a new node took the address of one, and that one returned at the address of the other.
`purge-status` was complete although the other disk had the erased id.

**Cause.** `has_moved` in `AdmitMember::apply` was false for an id that `RetireMember` had forgotten, so the directory passed for a new disk.

**Fix.** `AdmitMember` also keeps a replaced member in `displaced_members`, only for its former address. `RetireMember` could not record it:
nodes replay different parts of an earlier release's log, and their states would differ.

**Cost.** The catalog keeps one member record for each replaced disk.

**A directory that a release before 0.4.0 replaced and forgot** has no such record
(`directory_replaced_before_upgrade_hides_member_from_purge`). Its identity file has no address, so the node reports that its former
address is unknown if it has data or a Raft log. If the catalog lacks its id, it then displaces the member at its address. That also
happens at its own former address, where the operator must remove the displaced successor.

**Such a directory without data** at first counted as an empty disk, so the script, whose directory has a Raft log only by chance, failed in 4 of
10 runs of a model review. It has the same files as a new disk that joined just before the upgrade, which must replace its predecessor unaided
(`upgrade_during_disk_replacement_never_starts`). So it still replaces the member, but `unpurged_member_ids` keeps that member pending in every
purge until it returns or is removed. The script then passed 9 of 9 runs. If the directory was a new disk, the cost is one `remove-node`,
which `purge-status` names. Test: `empty_directory_of_an_earlier_release_leaves_its_predecessor_unpurged`.

**Tests.** `returning_directory_hides_member_from_purge`, and `a_forgotten_directory_displaces_a_member_unless_it_returns_at_its_own_address` in
`crates/catalog/src/state/members.rs`.
