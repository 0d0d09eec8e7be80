"""A deletion in a cluster of six nodes on tmpfs, of which one replica group is nearly full."""

import shutil
import time
from collections.abc import Callable

import pytest

from support.harness import Cluster
from support.short_feed import send_short_feed
from support.tmpfs_cluster import TmpfsCluster

TIMEOUT_SECONDS = 130


def check_deletion_on_full_group(free_bytes: int, send_batches: Callable[[Cluster], object] = send_short_feed) -> None:
    """Leave `free_bytes` on the replicas of one partition, call `send_batches`, and wait for a deletion."""
    with TmpfsCluster(6, disk_mebibytes=160, thread_count=1) as cluster:
        cluster.start_first_nodes(6)
        cluster.create_dataset("ads")
        sequence = cluster.send_rows("ads", [(f"u{number}", 1790000000, "click") for number in range(10000)])
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence})[0] == 200
        time.sleep(1)
        for url in cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"][0]["replicas"]:
            path = cluster.get_data_directory(cluster.urls.index(url.rstrip("/")))
            (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free - free_bytes))
        send_batches(cluster)
        time.sleep(2)
        status, reply = cluster.request("POST", "/v1/datasets/ads/deletions", {"before": "2027-01-01T00:00:00Z"})
        assert status == 200, reply
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (snapshot := cluster.request("GET", "/v1/cluster/snapshot")[1])["snapshot"] < reply["sequence"]:
            if time.monotonic() >= deadline:
                pytest.fail(f"the deletion {reply} is not visible: {snapshot}")
            time.sleep(1)
