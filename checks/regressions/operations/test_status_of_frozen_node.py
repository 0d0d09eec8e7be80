"""`status` does not print a node that sent no report as up and empty."""

import signal

import pytest

from support.manual_cluster import ManualCluster


@pytest.mark.parametrize("has_trigger", [True, False])
def test_status_does_not_print_frozen_node_as_up_and_empty(has_trigger):
    """Steps: run `status` on the leader. With the trigger, another node has just been frozen."""
    with ManualCluster(3, thread_count=1) as cluster:
        cluster.start_first_nodes(3)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [(f"user-{number}", 1790000000, "view") for number in range(100)])
        cluster.wait_until_healthy(range(3))
        nodes = sorted(cluster.request("GET", "/v1/cluster")[1]["nodes"], key=lambda node: node["leader"])
        frozen_url, leader_url = nodes[0]["url"], nodes[-1]["url"]
        if has_trigger:
            cluster.signal_node(cluster.urls.index(frozen_url), signal.SIGSTOP)
        lines = cluster.run_command("status", "--url", leader_url).stdout.splitlines()
        [line] = [line for line in lines if line.startswith(f"{frozen_url} ")]
        assert not ("up" in line.split() and line.endswith(" 0 B")), line
