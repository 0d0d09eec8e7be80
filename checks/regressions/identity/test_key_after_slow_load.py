"""A slow replica applies a load under a key that was declared after the load's commit."""

import signal
import threading
import time

import pytest

from support.harness import Cluster, wait_until

CSV_HEADERS = {"Content-Type": "text/csv"}
HEADER = "user_id,timestamp,event_type,event_id,auction_id\n"
USER_COUNT = 200_000
PATH = "/v1/datasets/ads"


def send_checked(cluster, method, path, body=None, headers=None):
    status, reply = cluster.request(method, path, body, headers, timeout=200)
    assert status == 200, (method, path, reply)
    return reply


def stage_load(cluster, auction_id):
    """Stage a load that gives the event `e1` of every user `auction_id`, and return the path of its commit."""
    rows = "".join(f"u{index},2026-11-02T10:00:00Z,click,e1,{auction_id}\n" for index in range(USER_COUNT))
    path = f"{PATH}/loads/{send_checked(cluster, 'POST', f'{PATH}/loads')['load_id']}"
    send_checked(cluster, "PUT", f"{path}/parts/0/attempts/1/slices/0", HEADER + rows, CSV_HEADERS)
    send_checked(cluster, "PUT", f"{path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": USER_COUNT})
    return f"{path}/commit"


def count_events(cluster, sequence, index):
    status, reply = cluster.query("ads", {"type": "count", "min_snapshot": sequence, "cache": False}, index, 90)
    assert status == 200, reply
    return reply["rows"][0]["events"]


@pytest.mark.extended
@pytest.mark.parametrize("has_trigger", [True, False])
def test_key_declared_after_correction_keeps_replicas_equal(has_trigger):
    """A load corrects `auction_id` by `event_id`, and `auction_id` then becomes the key. Every event counts once.

    Steps: pause one of three nodes while it prepares the correction, which commits without it. With the trigger,
    declare the key before the node resumes, and otherwise after it has caught up.
    """
    with Cluster(3) as cluster:
        send_checked(cluster, "PUT", PATH, {"properties": {"auction_id": "string"}})
        count_events(cluster, send_checked(cluster, "POST", stage_load(cluster, "wrong"))["sequence"], 0)
        nodes = send_checked(cluster, "GET", "/v1/cluster")["nodes"]
        follower_urls = [node["url"].rstrip("/") for node in nodes if not node["leader"]]
        paused_index = max(map(cluster.urls.index, follower_urls))
        commit_path = stage_load(cluster, "right")

        def pause_during_preparation():
            while all(load["state"] != "committing" for load in send_checked(cluster, "GET", f"{PATH}/loads")["loads"]):
                time.sleep(0.002)
            time.sleep(0.02)
            cluster.signal_node(paused_index, signal.SIGSTOP)

        thread = threading.Thread(target=pause_during_preparation)
        thread.start()
        commit = send_checked(cluster, "POST", commit_path)
        thread.join()
        assert (commit["inserted_count"], commit["replaced_count"]) == (0, USER_COUNT), commit
        if has_trigger:
            send_checked(cluster, "PUT", f"{PATH}/identity", {"key": ["auction_id"]})
        cluster.signal_node(paused_index, signal.SIGCONT)
        wait_until(
            lambda: send_checked(cluster, "GET", "/v1/cluster")["under_replicated_partitions"] == 0, 60, "the repair"
        )
        time.sleep(5)
        send_checked(cluster, "PUT", f"{PATH}/identity", {"key": ["auction_id"]})
        counts = [count_events(cluster, commit["sequence"], index % 3) for index in range(9)]
        cluster.kill_nodes(3 - paused_index if paused_index else 1)
        counts += [count_events(cluster, commit["sequence"], paused_index) for _ in range(3)]
        if set(counts) != {USER_COUNT}:
            pytest.fail(f"expected {USER_COUNT} events in every answer, got {counts}")
