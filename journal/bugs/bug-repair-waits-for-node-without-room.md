# A repair waited for a target without disk space

**Found by** an independent model test of full disks. A dead node's partition stayed at two copies and `remove-node` did not return,
although another node of the zone was empty.

**Cause.** Partitions are assigned to groups by event count. Only the throttle read the free space, and its refusal changed no assignment.

**Fix.** A partition that must replace a lost or leaving replica, and whose target lacks the space, goes to the group that has the space and
needs the fewest copies. The groups do not change, so zones and machines stay apart.

**Cost.** Event counts can be uneven until space is freed. If every group has a member that is down or lacks the space, the repair still waits.

**Tests.** `repair_waits_for_node_without_room` and `repair_avoids_a_target_without_disk_space`.
