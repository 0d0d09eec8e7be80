# A member that lost its address for seconds lost all its replicas

**Found by** an independent model test of the core.

**How it showed.** Two of three nodes restarted, and one took the address of the other. Every partition had two replicas at once. The
other node returned 10 s later at a new address, deleted its intact stores and copied everything again.

**Cause.** A displaced member is `Replaced` in `members`. The placement and the log floor read only that, and took it for a lost disk.

**Fix.** They treat it as active and down (`get_lifecycle`). The same mistake aborted the loads that only that node can continue.

**Cost.** If its disk is in fact gone, its partitions are rebuilt after the repair delay or `remove-node`, not at once.

**Tests.** `displaced_member_discards_its_replicas` and `a_displaced_member_keeps_its_replicas_until_the_repair_delay_has_passed`.
