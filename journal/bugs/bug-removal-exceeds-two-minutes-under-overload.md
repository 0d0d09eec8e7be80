# A removal took over two minutes under overload

**Found by** `grow-and-shrink` of the promise check at d9c08d2, with 30 nodes on 32 shared cores at load averages of about 50 to 120.

**How it showed.** Eleven removals took about 50 to 110 s each, and the twelfth exceeded the check's 120 s. No answer was wrong and no query failed.
Six of its requests got 409 for an open load, which suggested that a succession of loads held the node. That guess was wrong: the leader
lists the loads once, and the error named any load that was open at that moment.

**Cause.** The nodes' logs show that the twelfth node had moved everything after 7 s. It then stayed until the log floor passed the
*committed* loads whose slices it might hold. A load flushes its own stores at once, but the floor also needs those of the other
datasets, whose timers take up to 67 s, or twice that if an idle store gets a commit just before its interval is recorded. Two elections
followed, about a minute into that wait, and each new leader listed the loads again. Elections a minute apart could thus hold a node
without a bound.

**Fix.** While a drained node remains, every node flushes the stores that have passed a load only in memory, and records the
intervals of its idle ones (`cluster/src/replica/early_flush.rs`). The conditions of a retirement are unchanged. An election adds only the
rest of the loads that are open then, and a few seconds.

**Result.** One run of the procedure with a debug build, at load averages of about 100, had no violation. All but one of 28 timed removals took
8 to 32 s. The other took 68 s; why was not examined.

**Cost.** While a drained node remains, each load causes a flush of every store with unflushed events, at most once in 4 s.

**Tests.** `removal_waits_for_flush_interval` and `a_removal_after_a_load_does_not_wait_for_the_flush_interval`.

**Open.** The 409 still names any open load. `removal_names_unrelated_load` shows that, and is expected to fail.
