"""The merge that a load prepares is optional, so it must leave the disk space that the load needs."""

import shutil
import time

import pytest

from support.replaced_deltas import NODE_OPTIONS, count_events, create_dataset, stage_load
from support.tmpfs_cluster import TmpfsCluster

URL_BYTES = 60
# The reserve of 64 MiB, 22 MiB for the runs of the load, and 2 MiB to spare.
FREE_BYTES = 88 << 20


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("has_trigger", [True, False])
def test_load_that_fits_commits_after_queries(has_trigger):
    """Steps: stage a load that replaces a fifth of the live events and adds others. Run queries, unless without the
    trigger. Fill the disks until the load just fits, and commit it.
    """
    with TmpfsCluster(3, disk_mebibytes=400, node_options=NODE_OPTIONS) as cluster:
        create_dataset(cluster, URL_BYTES)
        commit_path = stage_load(cluster, range(1_900_000, 2_200_000), URL_BYTES)
        for _ in range(6):
            time.sleep(0.5)
            if has_trigger:
                count_events(cluster)
        for path in cluster.mount_points:
            (path / "filler").write_bytes(bytes(shutil.disk_usage(path).free - FREE_BYTES))
        replies = [cluster.request("POST", commit_path, timeout=120) for _ in range(2)]
        if replies[-1][0] != 200:
            pytest.fail(f"expected a commit with {FREE_BYTES} free bytes, got {replies}")
