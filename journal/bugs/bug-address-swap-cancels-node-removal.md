# A swap of addresses cancelled a removal, and hid a member from the purge status

Found by an independent model test of the operator's tools: a draining node was `up` again after it swapped addresses with another.
Its second lead, from reading the code, was that a down member left `purge-status` in the same way, and could return with erased bytes.

**Cause.** Any node that registers at a member's address marked that member as replaced, like an emptied disk. That overwrote
its lifecycle, and the catalog then forgot it.

**Fix.** The catalog keeps the record of a member that was draining, or whose address an existing member took. It resumes its
lifecycle when it returns. It keeps purges pending until it returns or `remove-node` names its id. Until its data has moved to other
nodes, `abandon-data` asks for it.

**Failed attempt.** Keeping every such member pending made two seeds of the simulation wait for a purge for good. A disk that is emptied
and then restored from a copy displaced its own successor, which no longer exists. Now only a member that comes from another address,
or was displaced itself, displaces one.

**Cost.** The operator must remove a displaced member whose disk is gone.

**Limit.** A new directory at a member's address, or one restored at its own, still replaces that member, whose disk no purge covers.

**Tests.** Those of `crates/catalog/src/state/members.rs`, and `a_down_member_whose_address_another_has_taken_stays_pending` in
`crates/cluster/tests/data_plane/purges.rs`. The refusal of `abandon-data` has no test.
