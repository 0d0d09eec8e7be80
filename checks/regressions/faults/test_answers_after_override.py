"""An answer reads one history, also while some nodes have not learned of a quorum override."""

import itertools
import time

import pytest

from support.manual_cluster import ManualCluster

NODE_COUNT = 15
USER_COUNT = 1000


def send_batch(cluster, event_type, index):
    rows = [(f"user-{user}", 1790000000, event_type) for user in range(USER_COUNT)]
    return cluster.send_rows("ads", rows, index=index)


def check_answers_after_override(is_survivor_behind):
    """Steps: commit a batch, which one voter misses if `is_survivor_behind`. Kill all voters once it is visible. Start that
    voter, override the quorum there, and query the nodes without a vote. A batch has one event of every user.
    """
    with ManualCluster(NODE_COUNT, thread_count=1) as cluster:
        for index in range(NODE_COUNT):
            cluster.start_node(index, join_indexes=range(NODE_COUNT))
        cluster.initialize(NODE_COUNT)
        cluster.wait_until_healthy(range(NODE_COUNT))
        cluster.create_dataset("ads")
        send_batch(cluster, "first", 0)
        time.sleep(5)
        nodes = sorted(cluster.request("GET", "/v1/cluster")[1]["nodes"], key=lambda node: node["leader"])
        non_voters = [cluster.urls.index(node["url"]) for node in nodes if not node["voter"]]
        survivor, *lost_voters = (cluster.urls.index(node["url"]) for node in nodes if node["voter"])
        if is_survivor_behind:
            cluster.kill_nodes(survivor)
        sequence = send_batch(cluster, "second", lost_voters[-1])
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence}, index=non_voters[0])[0] == 200
        cluster.kill_nodes(*(index for index in [*lost_voters, survivor] if index in cluster.pids))
        cluster.start_node(survivor, join_indexes=range(NODE_COUNT))
        time.sleep(2)
        cluster.run_checked_command("cluster", "override-quorum", "--accept-data-loss", "--url", cluster.urls[survivor])

        deadline, indexes = time.monotonic() + 5, itertools.cycle(non_voters)
        while time.monotonic() < deadline:
            index = next(indexes)
            status, reply = cluster.query("ads", {"type": "count", "breakdown": ["event_type"], "cache": False}, index)
            if status == 200 and any(row["events"] != USER_COUNT for row in reply["rows"]):
                pytest.fail(f"snapshot {reply['snapshot']} has a part of a batch of {USER_COUNT}: {reply['rows']}")


@pytest.mark.slow
@pytest.mark.parametrize("is_survivor_behind", [True, False])
def test_answer_after_override_reads_one_history(is_survivor_behind):
    for _ in range(3):
        check_answers_after_override(is_survivor_behind)
