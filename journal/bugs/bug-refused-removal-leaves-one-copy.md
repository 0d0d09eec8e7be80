# A refused removal left one copy of every partition

**Found by** an independent model test of the fixes for displaced members.

**How it showed.** Of three nodes, one was down and another had taken its address. `remove-node` of the third got 409, but that node had
deleted its stores, and one empty disk then lost every event. In 0.3.0 the removal succeeded and also left one copy.

**Cause.** A group may be smaller than three if every other replica is leaving the cluster. A member that is down in the ordinary way is
such a replica and is not leaving, but a displaced one has left the placement.

**Fix.** No replica is released for a group with fewer nodes than a commit needs copies. That count includes displaced members.

**Cost.** The removal keeps its data until the displaced member returns, is removed by its id, or another node joins.

**Tests.** `a_draining_replica_stays_while_the_only_other_member_is_displaced` and `refused_removal_leaves_one_copy`.
