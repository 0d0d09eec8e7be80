"""With the disks of one replica group nearly full, visibility stops for the whole cluster, even after nodes are added.

Needs permission to mount a tmpfs.

Steps: six nodes, each on a tmpfs. Commit 10,000 events, and fill the disks of the three replicas of one partition with another
file until 30 MiB are free. Offer 2,000 more events, which the other nodes can store in the log. Add three nodes with empty disks.
With --control, no disk is filled.

Expected: the new nodes receive partitions, and the batch becomes visible. docs/operations.md: joining nodes "receive data without
a further command", and the remedy for a nearly full disk is "Free space, delete events, or add nodes".

Got: after 60 s the acknowledged batch is invisible, every node is `up`, and the full nodes still have partitions.

Cause: the full replicas stop applying the log. They are a majority, so nothing is published and `handle_full_disk` keeps them in
service. crates/catalog/src/leader/placement/balance.rs balances event counts and ignores the free space of a source. Its
`MAX_SKEW_SHARE` also leaves one new node empty; with a batch below that share the nodes are balanced, but the stall remains.
"""

import shutil
import time

from short_feed import send_short_feed
from tmpfs_cluster import TmpfsCluster

from harness import IS_CONTROL, check, run_case

FREE_BYTES = 30 << 20
TIMEOUT_SECONDS = 60


def case():
    with TmpfsCluster(9, disk_mebibytes=160, thread_count=1) as cluster:
        for index in range(6):
            cluster.start_node(index)
        cluster.initialize(6)
        cluster.wait_until_healthy(range(6))
        cluster.create_dataset("ads")
        sequence = cluster.send_rows("ads", [(f"u{number}", 1790000000, "click") for number in range(10000)])
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence})[0] == 200
        time.sleep(1)
        if not IS_CONTROL:
            for url in cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"][0]["replicas"]:
                path = cluster.get_data_directory(cluster.urls.index(url.rstrip("/")))
                (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free - FREE_BYTES))
        sequence = max(sequence, send_short_feed(cluster))
        time.sleep(2)
        for index in range(6, 9):
            cluster.start_node(index)

        for _ in range(TIMEOUT_SECONDS):
            time.sleep(1)
            statuses = (cluster.request("GET", "/v1/cluster", index=index) for index in range(9))
            status = next((body for code, body in statuses if code == 200), None)
            if status is None:
                continue
            new_nodes = [node for node in status["nodes"] if node["url"].rstrip("/") in cluster.urls[6:]]
            partition_counts = [node["partition_count"] for node in new_nodes]
            if any(partition_counts) and status["snapshot"] >= sequence:
                return
            message = (
                f"the new nodes have {partition_counts} partitions; commit {sequence} is acknowledged, "
                f"the snapshot is {status['snapshot']} and the lag {status['lag_seconds']:.0f} s"
            )
        check(False, message)


run_case(case)
