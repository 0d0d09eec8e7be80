# One full replica group stopped visibility, even after a deletion

**Found by** an independent model test of nearly full disks.

**Symptom.** With 30 MiB free on the three replicas of one partition, six nodes acknowledged batches and a deletion. None became visible.

**Cause.** A batch needed room only on the holders of its segment, which may be any nodes. The full replicas stopped applying the log below
32 MiB. Publication needs a majority of them, and the deletion followed the batches in the log.

**Fix.** A node that has no room for a segment tells all members, every 4 s (`cluster/src/space/full_partitions.rs`). While the replicas of
some partition that are up and have room are no majority, every node refuses live batches. That leaves 32 MiB for the batches that are
acknowledged already. If something else fills the disks at once, the replicas of that partition apply the log down to 16 MiB.

**Not chosen.** The lower margin alone moves the stall to 16 MiB. The leader knows every node's free space, but would need a new catalog
command to pass it on.

**Cost.** One full group gets the batches of all datasets refused, where they were acknowledged and stayed invisible.
Each nearly full node sends one message to every member every 4 s.

**Remaining.** Disks that lose all but 16 MiB at once are [another bug](bug-suddenly-full-group-blocks-deletion.md).

**Test.** `every_node_refuses_batches_while_one_group_is_full` and `a_full_group_applies_acknowledged_batches_and_a_later_deletion`.
The scripts `full_group_blocks_deletion` and `full_group_stalls_despite_new_nodes` required the acknowledgement of one batch 3 s after the
disks filled. They now offer 40 from that moment on, and require that the acknowledged ones become visible. Both still fail without the fix.
