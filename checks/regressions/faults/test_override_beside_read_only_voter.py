"""An override continues from the most advanced log of the voters that answer."""

import shutil
import subprocess
import time

import pytest

from support.harness import get_binary_path, wait_until
from support.tmpfs_cluster import TmpfsCluster


def remount(path, mode):
    subprocess.run(["mount", "-o", f"remount,{mode}", path], check=True)


def check_users(cluster, response):
    """Repeat the override unless `response` is a success, commit a third user, and expect three."""
    if cluster.node_processes[1].poll() is not None:
        cluster.start_node(1)
    if response[0] != 200:
        wait_until(
            lambda: cluster.request("POST", "/v1/cluster/override-quorum", {}, timeout=60)[0] == 200, 90, "override"
        )
    sequence = cluster.send_rows("ads", [("cai", 1790000000, "click")], timeout=90)
    query = {"type": "count", "min_snapshot": sequence}
    wait_until(lambda: cluster.query("ads", query)[0] == 200, 60, "an answer")
    if (user_count := cluster.query("ads", query)[1]["rows"][0]["users"]) != 3:
        pytest.fail(f"the dataset has {user_count} of 3 acknowledged users; the override returned {response}")


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("disk_mode", ["ro", "rw"])
def test_override_keeps_commit_of_read_only_voter(disk_mode):
    """Steps, on three nodes: kill node 0, commit a batch, and kill the others. Remount the disk of node 1 with
    `disk_mode`. Start nodes 0 and 1, and override the quorum, twice if it fails. Make the disk writable, repeat an override that has
    failed, and count the users.
    """
    with TmpfsCluster(3, disk_mebibytes=200, thread_count=1) as cluster:
        cluster.start_first_nodes(3)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [("ana", 1790000000, "click")])
        time.sleep(2)
        cluster.kill_nodes(0)
        cluster.send_rows("ads", [("ben", 1790000000, "click")], index=1, timeout=60)
        cluster.kill_nodes(1, 2)
        remount(cluster.get_data_directory(1), disk_mode)
        for index in (0, 1):
            cluster.start_node(index)
        time.sleep(6)
        print([cluster.request("GET", "/v1/ready", index=index) for index in (0, 1)])
        response = cluster.request("POST", "/v1/cluster/override-quorum", {}, timeout=60)
        print("override", response)
        if response[0] != 200:
            response = cluster.request("POST", "/v1/cluster/override-quorum", {}, timeout=60)
            print("repeated override", response)
        remount(cluster.get_data_directory(1), "rw")
        check_users(cluster, response)


@pytest.mark.releases
@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("is_disk_full", [True, False])
def test_override_in_upgrade_keeps_commit_of_full_voter(is_disk_full):
    """Steps, on three nodes of release 0.5.0: kill node 0, commit a batch, and kill the others. Fill the disk of node 1.
    Start the current build on nodes 0 and 1, and override the quorum. Free the space, and count the users.
    """
    with TmpfsCluster(3, disk_mebibytes=200, thread_count=1, binary_path=get_binary_path("0.5.0")) as cluster:
        cluster.start_first_nodes(3)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [("ana", 1790000000, "click")])
        time.sleep(2)
        cluster.kill_nodes(0)
        cluster.send_rows("ads", [("ben", 1790000000, "click")], index=1, timeout=60)
        cluster.kill_nodes(1, 2)
        path = cluster.get_data_directory(1) / "other-file"
        path.write_bytes(bytes(shutil.disk_usage(path.parent).free if is_disk_full else 0))
        cluster.binary_path = get_binary_path()
        for index in (0, 1):
            cluster.start_node(index)
        time.sleep(6)
        print([cluster.request("GET", "/v1/ready", index=index) for index in (0, 1)])
        response = cluster.request("POST", "/v1/cluster/override-quorum", {}, timeout=60)
        print("override", response)
        path.unlink()
        check_users(cluster, response)
