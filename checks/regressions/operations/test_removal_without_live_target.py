"""`remove-node` returns, or names its obstacle, if the only other node of the zone has failed."""

import subprocess

import pytest

from support.harness import wait_until
from support.manual_cluster import ManualCluster

REMOVAL_TIMEOUT_SECONDS = 90


def list_nodes(cluster):
    nodes = cluster.request("GET", "/v1/cluster", index=1)[1]["nodes"]
    return {cluster.urls.index(node["url"]): node for node in nodes}


@pytest.mark.slow
@pytest.mark.parametrize("has_trigger", [True, False])
def test_removal_names_only_target_that_is_dead(has_trigger):
    """Steps: remove one node of a zone of two. With the trigger, the other one has been killed."""
    with ManualCluster(4, thread_count=1) as cluster:
        cluster.start_first_nodes(4)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [(f"user-{number}", 1790000000, "view") for number in range(100)])
        removed_index, dead_index = sorted([0, 3], key=lambda index: list_nodes(cluster)[index]["voter"])
        if has_trigger:
            cluster.kill_nodes(dead_index)
            wait_until(lambda: list_nodes(cluster)[dead_index]["state"] == "down", 30, "the state down")
        arguments = ["cluster", "remove-node", cluster.urls[removed_index], "--url", cluster.urls[1]]
        try:
            removal = cluster.run_command(*arguments, timeout=REMOVAL_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired as error:
            pytest.fail(f"remove-node did not return within {REMOVAL_TIMEOUT_SECONDS} s; stderr {error.stderr!r}")
        assert removal.returncode == 0 or cluster.addresses[dead_index] in removal.stderr, removal.stderr
