"""`purge-status` does not confirm an erasure that a quorum override has lost."""

import json
import time

import pytest

from support.harness import wait_until
from support.manual_cluster import ManualCluster

OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="the override issues the erasure's sequence again")


@pytest.mark.extended
@pytest.mark.parametrize("is_survivor_behind", [pytest.param(True, marks=OPEN_BUG), False])
def test_complete_purge_after_override_means_erased_user(is_survivor_behind):
    """Steps, on three nodes: erase a user, which one follower misses if `is_survivor_behind`. Kill all nodes, override the
    quorum on that follower, and start the others. Commit a batch, and ask for the purge of the erasure's sequence.
    """
    with ManualCluster(3, node_options=["--flush-interval", "1s", "--snapshot-retention", "1s"]) as cluster:
        cluster.start_first_nodes(3)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [("ana", 1790000000, "click"), ("ben", 1790000000, "click")])
        time.sleep(2)
        nodes = sorted(cluster.request("GET", "/v1/cluster")[1]["nodes"], key=lambda node: node["leader"])
        survivor, follower, leader = (cluster.urls.index(node["url"]) for node in nodes)
        if is_survivor_behind:
            cluster.kill_nodes(survivor)
        status, erasure = cluster.request("POST", "/v1/datasets/ads/deletions", {"user_ids": ["ana"]}, index=leader)
        assert status == 200, erasure
        time.sleep(0.5)
        cluster.kill_nodes(*cluster.pids)
        cluster.start_node(survivor)
        arguments = ["cluster", "override-quorum", "--accept-data-loss", "--url", cluster.urls[survivor]]
        wait_until(lambda: cluster.run_command(*arguments).returncode == 0, 60, "the override")
        cluster.start_node(follower)
        cluster.start_node(leader)
        cluster.wait_until_healthy([0, 1, 2])
        sequence = cluster.send_rows("ads", [("cai", 1790000000, "click")])

        result = cluster.run_command("purge-status", erasure["sequence"], "--wait")
        rows = cluster.query("ads", {"type": "users", "min_snapshot": sequence})[1]["rows"]
        is_complete = result.returncode == 0 and json.loads(result.stdout)["is_complete"]
        if is_complete and not result.stderr and "ana" in [row["user_id"] for row in rows]:
            pytest.fail(f"purge-status printed {result.stdout!r}, and the dataset has {rows}")
