"""Four restarted voters do not exclude a silent fifth, which would lose acknowledged writes."""

import shutil
import signal
import time

import pytest

from support.harness import wait_until
from support.manual_cluster import ManualCluster

NODE_COUNT = 15


def start_cluster(cluster):
    """Commit a batch, and return the indexes of the leader, of the other voters, and of the remaining nodes."""
    cluster.start_first_nodes(NODE_COUNT)
    cluster.create_dataset("ads")
    cluster.send_rows("ads", [("ana", 1790000000, "click")])

    def list_nodes():
        nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
        return sum(node["voter"] for node in nodes) == 5 and {cluster.urls.index(node["url"]): node for node in nodes}

    nodes = wait_until(list_nodes, 60, "five voters")
    time.sleep(2)
    return (
        next(index for index, node in nodes.items() if node["leader"]),
        [index for index, node in nodes.items() if node["voter"] and not node["leader"]],
        [index for index, node in nodes.items() if not node["voter"]],
    )


def try_commit(cluster, user_id, index, timeout):
    try:
        return cluster.send_rows("ads", [(user_id, 1790000000, "click")], index=index, timeout=timeout)
    except TimeoutError:
        return None


def list_users(cluster, index):
    sequence = cluster.send_rows("ads", [("last", 1790000000, "click")], index=index, timeout=90)
    query = {"type": "users", "min_snapshot": sequence}
    wait_until(lambda: cluster.query("ads", query, index=index)[0] == 200, 60, "an answer")
    return str(cluster.query("ads", query, index=index)[1]["rows"])


@pytest.mark.slow
@pytest.mark.parametrize("old_disk_count", [1, 2])
def test_restart_with_old_disks_before_leader(old_disk_count):
    """Steps: copy the disks of `old_disk_count` followers. Pause two others, commit a batch, and kill every node.
    Restore the copies, and start every node, the leader 20 s after the others.
    """
    with ManualCluster(NODE_COUNT, thread_count=1) as cluster:
        leader, followers, others = start_cluster(cluster)
        for index in followers[:old_disk_count]:
            cluster.signal_node(index, signal.SIGSTOP)
            time.sleep(0.1)
            shutil.copytree(cluster.get_data_directory(index), cluster.directory / f"copy-{index}")
            cluster.signal_node(index, signal.SIGCONT)
        time.sleep(1)
        for index in followers[2:]:
            cluster.signal_node(index, signal.SIGSTOP)
        start_time = time.monotonic()
        sequence = cluster.send_rows("ads", [("ben", 1790000000, "click")], index=leader)
        cluster.kill_nodes(*range(NODE_COUNT))
        print(f"commit {sequence} took {time.monotonic() - start_time:.1f} s", leader, followers)
        for index in followers[:old_disk_count]:
            shutil.rmtree(cluster.get_data_directory(index))
            (cluster.directory / f"copy-{index}").rename(cluster.get_data_directory(index))
        for index in followers + others:
            cluster.start_node(index)
        time.sleep(20)
        print(cluster.request("GET", "/v1/ready", index=followers[0]))
        cluster.start_node(leader)
        if "ben" not in (users := list_users(cluster, others[0])):
            pytest.fail(f"commit {sequence} is lost: {users}")


@pytest.mark.slow
@pytest.mark.parametrize("is_survivor_late", [True, False])
def test_former_voters_form_no_second_quorum_after_restart(is_survivor_late):
    """Steps: kill four of five voters, override the quorum, commit a batch, and kill every node. Start the four, and
    send them a batch. The other nodes start after that if `is_survivor_late`, and else before. No link is cut.
    """
    with ManualCluster(NODE_COUNT, thread_count=1) as cluster:
        leader, followers, others = start_cluster(cluster)
        survivor, *former_voters = [*followers, leader]
        cluster.kill_nodes(*former_voters)
        time.sleep(3)
        response = cluster.request("POST", "/v1/cluster/override-quorum", {}, index=survivor, timeout=60)
        assert response[0] == 200, response
        cluster.send_rows("ads", [("ben", 1790000000, "click")], index=survivor, timeout=60)
        cluster.kill_nodes(survivor, *others)
        for index in former_voters if is_survivor_late else range(NODE_COUNT):
            cluster.start_node(index)
        sequence = try_commit(cluster, "cai", former_voters[0], 40)
        for index in [survivor, *others] if is_survivor_late else []:
            cluster.start_node(index)
        time.sleep(15)
        users = list_users(cluster, survivor)
        print(sequence, users)
        if "ben" not in users or (sequence and "cai" not in users):
            pytest.fail(f"the former voters acknowledged commit {sequence}, and the cluster has {users}")
