# `remove-node` waited five minutes for a target that had just failed

**Found by** an independent model test of the operator's tools. The command printed nothing, and returned after 304 s.

**Cause.** The removal began before the dead node was declared down, so that node joined the replica groups. A member was replaced only for conflicts or disk space,
and otherwise after the repair delay.

**Fix.** A member that is down and not yet a replica gives way to a live node with no more conflicts, if the partition has a leaving replica.

**Test.** `test_removal_uses_live_node_or_names_dead_target`.
