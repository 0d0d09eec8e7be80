# A swap of addresses cancelled a removal, and hid a member from the purge status

Found by an independent model test of the operator's tools: a draining node was `up` again after it swapped addresses with another.
Its second lead, from reading the code, was that a down member left `purge-status` in the same way, and could return with erased bytes.

**Cause.** Any node that registers at a member's address marked that member as replaced, like an emptied disk. That overwrote
its lifecycle, and the catalog then forgot it.

**Fix.** The catalog keeps the record of a member that was draining, or whose address an existing member took. It resumes its
lifecycle when it returns. Until its data has moved to other nodes, it keeps purges pending, and `abandon-data` asks for it.

**Open.** After that it still leaves the purge status. Keeping it pending until `remove-node` made two seeds of the simulation
wait for a purge for good. Presumably its disk had been emptied at its new address, which the catalog cannot tell from a new node.

**Limit.** A new directory at a member's address still replaces that member, whose disk no purge covers.

**Tests.** Those of `crates/catalog/src/state/members.rs`, and `a_down_member_whose_address_another_has_taken_stays_pending` in
`crates/cluster/tests/data_plane/purges.rs`, which is expected to fail. The refusal of `abandon-data` has no test.
