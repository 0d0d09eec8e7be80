# A commit gave up rows that a displaced member had

**Found by** a model review of the uses of `Lifecycle::Replaced`, and then shown on real processes.

**How it showed.** A part was staged on two of three nodes. One copy was damaged, and the third node restarted at the address of the node with
the other. The commit failed with 400 and told the client to abort the load. With the node merely down, it gets 503.

**Cause.** A displaced member is `Replaced` in `members`, so `fetch_slices` did not count it among the nodes that had not answered.

**Fix.** It counts as a peer that failed, until it returns or is removed.

The repair of segments had the same mistake: it removed a displaced member from the holders at once, even if only two remained. That loses
nothing unless both other copies fail too. The member now stays a holder like any that is down.

**Cost.** If the disk of such a member is in fact gone, the commit gets 503 until the operator removes the member.

**Tests.** `displaced_member_fails_load_commit` and `a_displaced_member_stays_a_holder_of_its_segments`.
