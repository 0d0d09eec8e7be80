"""An erasure that a quorum override repeats spares the events that are acknowledged after the override."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import wait_until
from support.manual_cluster import ManualCluster

NODE_COUNT = 8


def check_later_event(is_survivor_behind):
    """Steps: erase a user, which one voter misses if `is_survivor_behind`. Kill all voters once a node without a vote has
    seen that. Start the first voter, and send it a new event of the user while the other node overrides the quorum.
    """
    with ManualCluster(NODE_COUNT, thread_count=1) as cluster, ThreadPoolExecutor() as executor:
        for index in range(NODE_COUNT):
            cluster.start_node(index, join_indexes=range(NODE_COUNT))
        cluster.initialize(NODE_COUNT)
        cluster.wait_until_healthy(range(NODE_COUNT))
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [("ana", 1790000000, "click")])
        time.sleep(3)
        nodes = sorted(cluster.request("GET", "/v1/cluster")[1]["nodes"], key=lambda it: (it["voter"], it["leader"]))
        non_voter, *_, survivor, follower, leader = (cluster.urls.index(node["url"]) for node in nodes)
        if is_survivor_behind:
            cluster.kill_nodes(survivor)
        path = "/v1/datasets/ads/deletions"
        assert cluster.request("POST", path, {"user_ids": ["ana"]}, index=leader)[0] == 200
        wait_until(lambda: cluster.request("GET", path, index=non_voter)[1]["deletions"], 5, "the erasure")
        cluster.kill_nodes(*(index for index in (survivor, follower, leader) if index in cluster.pids))
        cluster.start_node(survivor, join_indexes=range(NODE_COUNT))
        write = executor.submit(cluster.send_rows, "ads", [("ana", 1790000001, "signup")], survivor, 90)
        cluster.run_checked_command(
            "cluster", "override-quorum", "--accept-data-loss", "--url", cluster.urls[non_voter]
        )
        cluster.start_node(follower)
        cluster.start_node(leader)
        sequence = write.result()

        last_sequence = cluster.send_rows("ads", [("ben", 1790000000, "view")], index=survivor, timeout=90)
        query = {"type": "count", "breakdown": ["event_type"], "min_snapshot": last_sequence}
        wait_until(lambda: cluster.query("ads", query, index=survivor)[0] == 200, 60, "an answer")
        event_types = sorted(row["group"][0] for row in cluster.query("ads", query, index=survivor)[1]["rows"])
        if "signup" not in event_types:
            deletions = cluster.request("GET", path, index=survivor)[1]
            pytest.fail(f"the signup has sequence {sequence}, and the dataset has {event_types} after {deletions}")


@pytest.mark.slow
@pytest.mark.parametrize("is_survivor_behind", [True, False])
def test_repeated_erasure_spares_later_event(is_survivor_behind):
    for _ in range(3):
        check_later_event(is_survivor_behind)
