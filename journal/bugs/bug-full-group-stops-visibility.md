# One group with nearly full disks stops visibility

**Found by** an independent model test of the core.

**How it shows.** Of two replica groups, one has 30 MiB free on each disk, and another batch is acknowledged. Nothing later becomes visible.
A deletion was still invisible after 130 s, and three empty nodes had not ended the stall after 60 s. Release 0.3.0 recovered with the new
nodes in three runs of three, so that part is a regression.

**Cause,** partly established. A batch needs room only on the holders of its segment. `Follower::read_step` refuses it on the full
replicas, and the deletion follows it in the log. A full majority now stays in service, so that queries continue, and is therefore never
repaired; and balancing ignores the free space of a source.

**Fix and tests.** See [the blocked deletion](bug-full-group-blocks-deletion.md) and [the new nodes](bug-full-group-stalls-despite-new-nodes.md).
