"""A node with 16 to 32 MiB free restarts itself before it counts as lost, so the log is not truncated and nothing is rebuilt.

Steps: four nodes take a batch every second. Leave 24 MiB on the disk of one of the two nodes that share a zone. That is where a
disk stops which the node fills itself. Wait for six minutes. With --control, 8 MiB are left, too few for a restart.

Got: the node goes out of service, restarts, is `up` for a moment and goes out of service again. The log keeps every batch since
the fault, and its partitions stay at two copies.
Expected: as in the control, its partitions are rebuilt and the log is truncated after five minutes. docs/operations.md: `slices/`
holds "up to 5 minutes more while a node is down", and then "Its partitions are rebuilt on other nodes".

Cause: `wait_until_restart_is_due` (crates/server/src/resumption.rs) needs 16 MiB, but `check_flush_space`
(crates/cluster/src/space.rs) needs 32 MiB. Each restart registers the member, which clears `down_since`. The delay doubles from 2 s
up to `MAX_DELAY` (crates/userseq/src/restart.rs), which it reaches after 8.5 minutes and which only equals the repair delay.
Needs: permission to mount a tmpfs.
"""

import re
import shutil
import time

from tmpfs_cluster import TmpfsCluster

from harness import IS_CONTROL, check, run_case

FREE_BYTES = (8 if IS_CONTROL else 24) << 20
DURATION_SECONDS = 360
MAX_SEGMENT_COUNT = 100


def case():
    options = ["--flush-interval", "5s", "--snapshot-retention", "2s"]
    with TmpfsCluster(4, disk_mebibytes=128, node_options=options, thread_count=1) as cluster:
        for index in range(4):
            cluster.start_node(index)
        cluster.initialize(4)
        cluster.wait_until_healthy(range(4))
        cluster.create_dataset("ads")
        disk = cluster.get_data_directory(3)
        (disk / "other-file").write_bytes(bytes(shutil.disk_usage(disk).free - FREE_BYTES))

        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            cluster.send_rows("ads", [(f"u{number}", time.time(), "click") for number in range(100)], index=1)
            time.sleep(1)

        metrics = cluster.request("GET", "/metrics", index=1)[1].decode()
        segment_count = int(re.search(r"^userseq_log_segments (\d+)", metrics, re.MULTILINE)[1])
        partition_count = cluster.request("GET", "/v1/cluster", index=1)[1]["under_replicated_partitions"]
        restart_count = (cluster.directory / "processes.log").read_text().count("so the node restarts")
        check(
            segment_count < MAX_SEGMENT_COUNT and partition_count == 0,
            f"after {DURATION_SECONDS} s and {restart_count} restarts, the log has {segment_count} segments and "
            f"{partition_count} partitions are under-replicated",
        )


run_case(case)
