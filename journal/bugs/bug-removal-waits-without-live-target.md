# `remove-node` waited silently if its zone has no live target

**Found by** an independent model's test of recent fixes.

**How it showed.** It printed nothing for 90 s while the only other node of the zone was dead. 0.5.0 has it too.

**Cause.** A stalled target gives way only to a node with no more conflicts, and no obstacle is reported otherwise.

**Fix.** The wait is right: the dead node may return within the repair delay, and any other target would put two replicas into one zone.
Once every node that is yet to receive some partition has been down for 10 s, the command fails with 409 and names them. The node keeps draining.

**Test.** `test_removal_without_live_target.py`.
