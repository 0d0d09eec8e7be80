"""Voters commit while their round trips are shorter than the leader's lease of 0.9 s."""

import time
from contextlib import ExitStack

import pytest

from faults import test_slow_leader_link
from faults.test_slow_leader_link import TIMESTAMP, LatencyProxy
from support.manual_cluster import ManualCluster

WRITE_TIMEOUT_SECONDS = 45


@pytest.mark.extended
@pytest.mark.parametrize("has_trigger", [True, False])
def test_writes_continue_with_slow_link_beside_dead_voter(has_trigger, monkeypatch):
    """Steps: one of three voters is killed, and the round trip to another takes 0.62 s as the trigger, or else 0.5 s."""
    monkeypatch.setattr(test_slow_leader_link, "ROUND_TRIP_SECONDS", 0.62 if has_trigger else 0.5)
    with ManualCluster(3, thread_count=1) as cluster, ExitStack() as stack:
        cluster.slow_index = -1
        proxy_urls = [stack.enter_context(LatencyProxy(cluster, index)).url for index in range(3)]
        for index, url in enumerate(proxy_urls):
            cluster.node_options = ["--advertise", url.removeprefix("http://")]
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [(0, TIMESTAMP, "click")])
        nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
        leader_index = next(proxy_urls.index(node["url"].rstrip("/")) for node in nodes if node["leader"])
        cluster.kill_nodes((leader_index + 2) % 3)
        cluster.slow_index = (leader_index + 1) % 3
        time.sleep(5)
        for user_id in range(1, 4):
            start_time = time.monotonic()
            try:
                cluster.send_rows("ads", [(user_id, TIMESTAMP, "click")], leader_index, WRITE_TIMEOUT_SECONDS)
            except TimeoutError:
                pytest.fail(
                    f"expected an acknowledgement of batch {user_id} within {WRITE_TIMEOUT_SECONDS} s, got none"
                )
            print(f"batch {user_id}: {time.monotonic() - start_time:.1f} s")
