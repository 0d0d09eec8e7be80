# A dead voter stayed while another was draining

**Found by** an existing catalog test, when a change of timing made the node that it kills a voter.

**How it showed.** One voter was draining, the only successor in its zone was unreachable, and another voter died. The dead one was never replaced.

**Cause.** The leader replaced both in one change of the membership, which waited for the unreachable node to catch up.

**Fix.** While a voter is down, no unreachable node is chosen.

**Cost.** Two voters may then share a zone until that node can be reached.

**Test.** `dead_node_is_replaced_during_a_removal_beside_unreachable_nodes`, which now kills each candidate.
