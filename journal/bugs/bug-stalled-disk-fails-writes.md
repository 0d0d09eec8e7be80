# A stall of a shared disk failed writes in a healthy cluster

**Found by** two tests that got 503 in one CI run, and an independent test that froze the file system of all nodes. That the stall
caused the CI failure is inferred.

**How it showed.** After 5 s a live batch got `partition_unavailable`, and after 10 s any change of the catalog got `no_quorum`.

**Cause.** The write of a segment, a forwarded batch, a proposal and a Raft append had fixed timeouts, which could not tell a slow disk from
a lost message. An idle writer also closed its lease after 20 s while a segment was still being written.

**Fix.** Each of them waits for up to a minute while the other side shows that it is working ([the design](../slow-machines.md)).

**Cost.** A write that needs a hung disk fails after a minute instead of 5 to 10 s.

**Tests.** `faults/test_stalled_disk_write.py`, and `commands_wait_for_a_stall_of_all_disks`.
