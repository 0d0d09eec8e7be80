# A zone that returned got a quarter of its share for over half a minute

**Found by** the [run on 300 machines](../full-size-0.6.0.md).

**How it showed.** For 35 s after a pause had ended, the zone's nodes were nearly idle while the others had queues of 15 to 20 s. A minute later, 35 of 320 queries still failed at 6/s.

**Cause.** Until they were declared down, the paused nodes counted as bypassed, which took their speeds to the minimum. An estimate then changed with the node's own scan time, which its small share made short.

**Fix.** The balancer forgets the speed of a node that had no share. A sample weighs at least as much as the median node's. In the repeated phase, none of 354 queries failed at 6/s; that build had two further changes.

**Test.** `a_node_with_a_small_share_regains_its_speed_as_fast_as_any`. `a_bypassed_node_regains_its_share_when_it_returns_from_being_down` covers the forgotten speed.
