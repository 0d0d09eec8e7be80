"""`remove-node` returns, or names its obstacle, if the target of its moves has failed."""

import subprocess

import pytest

from support.harness import wait_until
from support.manual_cluster import ManualCluster

# The nodes 0, 3 and 6 are in one zone.
NODE_INDEXES = [0, 1, 2, 3, 6]
REMOVAL_TIMEOUT_SECONDS = 90


def list_nodes(cluster):
    nodes = cluster.request("GET", "/v1/cluster", index=1)[1]["nodes"]
    return {cluster.urls.index(node["url"]): (node["state"], node["partition_count"]) for node in nodes}


@pytest.mark.extended
@pytest.mark.parametrize("has_trigger", [True, False])
def test_removal_uses_live_node_or_names_dead_target(has_trigger):
    """Steps: kill one node of a zone of three, and remove another. With the trigger, the removal begins before the dead
    node is declared down.
    """
    with ManualCluster(7, thread_count=1) as cluster:
        for index in NODE_INDEXES:
            cluster.start_node(index)
        cluster.initialize(len(NODE_INDEXES))
        cluster.wait_until_healthy(NODE_INDEXES)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [(f"user-{number}", 1790000000, "view") for number in range(100)])
        voter_urls = [node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["voter"]]
        dead_index, removed_index = [index for index in (0, 3, 6) if cluster.urls[index] not in voter_urls]
        cluster.kill_nodes(dead_index)
        if not has_trigger:
            wait_until(lambda: list_nodes(cluster)[dead_index][0] == "down", 30, "the state down")
        arguments = ["cluster", "remove-node", cluster.urls[removed_index], "--url", cluster.urls[1]]
        try:
            removal = cluster.run_command(*arguments, timeout=REMOVAL_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            pytest.fail(f"remove-node did not return within {REMOVAL_TIMEOUT_SECONDS} s; nodes: {list_nodes(cluster)}")
        assert removal.returncode == 0 or cluster.addresses[dead_index] in removal.stderr, removal.stderr
