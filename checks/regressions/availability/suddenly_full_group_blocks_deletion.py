"""If other files fill the disks of one replica group at once, a batch of that moment blocks a later deletion.

Needs permission to mount a tmpfs.

Steps: those of `full_group_blocks_deletion`, with 14 MiB free. With --control, no batch is offered.

Expected: the deletion becomes visible.

Got: the batches of the first second and the deletion are acknowledged, and none is visible after 130 s.

Cause: batches are refused only once the full nodes have reported, and no replica applies one below 16 MiB of free space
(`check_flush_space` in crates/cluster/src/space.rs).
"""

from full_group import check_deletion_on_full_group

from harness import run_case

run_case(lambda: check_deletion_on_full_group(free_bytes=14 << 20))
