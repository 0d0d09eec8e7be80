"""A cluster that restarts without one of its voters accepts writes."""

import time

import pytest

from support.manual_cluster import ManualCluster


@pytest.mark.slow
@pytest.mark.xfail(raises=pytest.fail.Exception, reason="Restarted voters wait for a dead one")
@pytest.mark.parametrize(("node_count", "voter_count"), [(15, 5), (3, 3)])
def test_cluster_restarts_without_its_leader(node_count, voter_count):
    """Steps: commit a batch, and kill every node. Start all but the leader, and commit another. Start the leader."""
    with ManualCluster(node_count, thread_count=1) as cluster:
        cluster.start_first_nodes(node_count)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [("ana", 1790000000, "click")])
        nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
        assert sum(node["voter"] for node in nodes) == voter_count
        leader_index = next(cluster.urls.index(node["url"]) for node in nodes if node["leader"])
        other_indexes = [index for index in range(node_count) if index != leader_index]
        cluster.kill_nodes(*range(node_count))
        for index in other_indexes:
            cluster.start_node(index)
        start_time = time.monotonic()
        try:
            sequence = cluster.send_rows("ads", [("ben", 1790000000, "click")], index=other_indexes[0], timeout=60)
        except TimeoutError as error:
            pytest.fail(f"{error}; /v1/ready returns {cluster.request('GET', '/v1/ready', index=other_indexes[0])}")
        print(f"the first commit took {time.monotonic() - start_time:.1f} s")
        cluster.start_node(leader_index)
        cluster.wait_until_healthy(range(node_count))
        status, answer = cluster.query("ads", {"type": "count", "min_snapshot": sequence}, index=leader_index)
        assert (status, answer["rows"][0]["users"]) == (200, 2), answer
