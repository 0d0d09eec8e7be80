"""An override repeats the erasures that its log lacks and a running node has seen."""

import time

import pytest

from support.harness import wait_until
from support.manual_cluster import ManualCluster

NODE_COUNT = 15


def list_users_after_override(seed_count):
    """Steps: kill a voter, erase a user, and kill the other four voters once a node without a vote has seen that. Start the
    first voter, run `override-quorum` once with the URLs of all running nodes, and start the other voters.
    """
    with ManualCluster(NODE_COUNT, thread_count=1) as cluster:
        for index in range(NODE_COUNT):
            cluster.start_node(index, join_indexes=range(seed_count))
        cluster.initialize(NODE_COUNT)
        cluster.wait_until_healthy(range(NODE_COUNT))
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [("ana", 1790000000, "click"), ("ben", 1790000000, "click")])
        time.sleep(5)
        nodes = sorted(cluster.request("GET", "/v1/cluster")[1]["nodes"], key=lambda node: node["leader"])
        non_voters = [cluster.urls.index(node["url"]) for node in nodes if not node["voter"]]
        survivor, *lost_voters = (cluster.urls.index(node["url"]) for node in nodes if node["voter"])
        cluster.kill_nodes(survivor)
        path = "/v1/datasets/ads/deletions"
        status, reply = cluster.request("POST", path, {"user_ids": ["ana"]}, index=lost_voters[-1])
        assert status == 200, reply
        wait_until(lambda: cluster.request("GET", path, index=non_voters[0])[1]["deletions"], 5, "the erasure")
        cluster.kill_nodes(*lost_voters)
        cluster.start_node(survivor, join_indexes=range(seed_count))

        urls = ",".join(cluster.urls[index] for index in [*non_voters, survivor])
        cluster.run_checked_command("cluster", "override-quorum", "--accept-data-loss", "--url", urls)
        for index in lost_voters:
            cluster.start_node(index, join_indexes=range(seed_count))
        sequence = cluster.send_rows("ads", [("cai", 1790000000, "click")], index=survivor, timeout=90)
        query = {"type": "users", "min_snapshot": sequence}
        wait_until(lambda: cluster.query("ads", query, index=survivor)[0] == 200, 90, "an answer")
        return sorted(row["user_id"] for row in cluster.query("ads", query, index=survivor)[1]["rows"])


@pytest.mark.slow
@pytest.mark.parametrize("seed_count", [NODE_COUNT, 3])
def test_override_repeats_erasure(seed_count):
    for _ in range(2):
        if (user_ids := list_users_after_override(seed_count)) != ["ben", "cai"]:
            pytest.fail(f"the override exited with 0, and the dataset has the users {user_ids}")
