# One slow machine set the latency of all queries

**Found by** [the run of 0.5.0 on 300 machines](../full-size-0.5.0.md).

**How it showed.** At 8 queries a second, 29% were refused while the machines were 30% idle.

**Cause.** Shares were frozen for 45 s, since any move could make its new node read from disk. Only the end of a late scan could be taken over, and only if one of its two replicas had cached it.

**Fix.** Nodes cache and report the users that they would get next, and those move within seconds. [The design](../straggler-relief.md) has the options and the costs.

**Limit.** A node whose cache has no room beyond its share still gets users only slowly. The fix has run on 48 machines and in a simulation of 300.

**Test.** `slow_machines_fail_no_query_and_add_little_latency` in the simulation.
