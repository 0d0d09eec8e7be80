# `remove-node` waits silently if its zone has no live target

**Found by** an independent model's test of recent fixes.

**How it showed.** It printed nothing for 90 s while the only other node of the zone was dead. 0.5.0 has it too.

**Cause.** A stalled target gives way only to a node with no more conflicts, and no obstacle is reported otherwise (read, not confirmed).

**Open.** Not attempted.

**Test.** `test_removal_without_live_target.py`, an expected failure.
