# A fast founder froze the watermark if `init` had no `--nodes`

**Found by** an independent model test of [the earlier fix](bug-fast-clock-freezes-watermark.md).

**Cause.** The default is one node, whose clock is then the majority until the others have registered.

**Fix.** The founder reads the clocks of its join list. If it is over a second ahead of two nodes that are about to join, it waits
for three nodes, as with `--nodes 3`.

**Not chosen.** Always counting the join list would stop the watermark of a single node whose list has aliases of itself.

**Limit.** A cluster of one or two nodes has no majority of clocks, and a watermark that it set stays when it grows.

**Test.** `watermark_ignores_the_fast_clock_of_a_founder_that_expects_one_node` in `crates/catalog/tests/cluster/commits.rs`.
