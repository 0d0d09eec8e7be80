# A node that its own events had filled never returned after their deletion

**Found by** an independent model test of full disks. Once the log had passed the node, it went out of service at each start with
"cannot be copied", although its partitions had shrunk to kilobytes.

**Cause.** Every copy needed the whole 64 MiB reserve, a node stops near 32 MiB, and stale stores stay until their copy is complete.

**Fix.** A copy that is smaller than the stale stores that it supersedes has the margin of a rewrite that frees space: 8 MiB and the
unflushed events. Another copy takes the node out of service only after 10 s in which no copy advanced, so the smaller ones can
make room first. No intact file is deleted earlier than before.

**Cost.** A node whose copy cannot fit holds the log floor for 10 s more at each start. What remains of one partition must still fit.

**Tests.** `stale_stores_keep_full_node_down` and `a_copy_that_is_smaller_than_its_stale_store_may_use_the_reserve`.
