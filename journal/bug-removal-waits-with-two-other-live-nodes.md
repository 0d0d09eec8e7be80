# `remove-node` of a live node does not end while a node is down and only two others run

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the node stays `draining` and keeps its vote until the dead node returns or is removed.

**Cause:** the leaving node has taken the dead node's vote. `choose_voters` (crates/catalog/src/leader/placement/voters.rs)
keeps a draining voter while no third node is up, and the command does not say so.

**Open.** No fix has been attempted.

**Test:** `checks/regressions/availability/removal_waits_with_two_other_live_nodes.py`, which is expected to fail.
