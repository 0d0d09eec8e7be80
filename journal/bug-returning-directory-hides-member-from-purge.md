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
happens at its own former address, where the operator must remove the displaced successor. Without data, it counts as an empty disk.

**Open.** The script's directory has no events, and a Raft log only if its node happened to get one, so it failed in 4 of 10 runs of a
model review. In five of them the directory was listed: the three with a log passed, and one of the two without. With events in it,
3 of 3 further runs passed.

**Tests.** `returning_directory_hides_member_from_purge`, and `a_forgotten_directory_displaces_a_member_unless_it_returns_at_its_own_address` in
`crates/catalog/src/state/members.rs`.
