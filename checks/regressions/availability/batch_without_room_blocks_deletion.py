"""If other files fill the disks of one replica group at once, a batch of that moment that does not fit blocks a later deletion.

Needs permission to mount a tmpfs.

Steps: those of `suddenly_full_group_blocks_deletion`, with 3 MiB free and one batch of 8 MB. With --control, no batch is offered.

Expected: the deletion becomes visible.

Got: the batch and the deletion are acknowledged, and neither is visible after 130 s.

Cause: batches are refused only once the full nodes have reported, and no replica applies one below 16 MiB of free space
(`check_flush_space` in crates/cluster/src/space.rs).
"""

import os

from full_group import check_deletion_on_full_group

from harness import run_case

ROWS = "".join(f"u{number},1790000001,view,{os.urandom(500).hex()}\n" for number in range(8000))


def send_batch(cluster):
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"url": "string"}})[0] == 200
    body = "user_id,timestamp,event_type,url\n" + ROWS
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
    assert status in (200, 429), reply
    print(f"the batch got {status}")


run_case(lambda: check_deletion_on_full_group(free_bytes=3 << 20, send_batches=send_batch))
