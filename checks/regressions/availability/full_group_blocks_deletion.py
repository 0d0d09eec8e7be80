"""With the disks of one replica group nearly full, a deletion never takes effect, so it cannot free space.

Needs permission to mount a tmpfs.

Steps: six nodes, each on a tmpfs. Commit 10,000 events, and fill the disks of the three replicas of one partition with another
file until 30 MiB are free. Offer 2,000 more events, which the other nodes can store in the log. Delete all events.
With --control, the disks are as full, but the second batch is left out.

Expected: the deletion becomes visible. docs/operations.md, on a nearly full disk: "A deletion still frees space", and the remedy
is "Free space, delete events, or add nodes".

Got: the batch and the deletion are acknowledged, and neither is visible after 130 s.

Cause: a batch needs room only on the holders of its segment, not on its replicas. `Follower::read_step`
(crates/cluster/src/replica/follower.rs) refuses it below 32 MiB of free space, and the deletion follows it in the log.
"""

from full_group import check_deletion_on_full_group

from harness import run_case

run_case(lambda: check_deletion_on_full_group(free_bytes=30 << 20))
