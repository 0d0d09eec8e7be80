"""The error of a query whose delegate finds no replica of a partition."""

import re
import signal
import tempfile
import time
from collections import defaultdict

import pytest

from support.history_cluster import NamespaceCluster

QUERY_PATH = "/v1/datasets/ads/query"


@pytest.mark.slow
@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
@pytest.mark.parametrize("node_count", [66, 18])
def test_query_names_lost_partition_within_ten_seconds(node_count, signal_number):
    """Steps: kill or pause the three replicas of one partition, and query another node. 18 nodes need no delegates."""
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, node_count, thread_count=1) as cluster:
        coordinator = cluster.nodes[0]
        assert coordinator.send_request("PUT", "/v1/datasets/ads", {})[0] == 200
        body = "user_id,timestamp,event_type\n" + "".join(f"{user},1790000000,click\n" for user in range(20_000))
        assert coordinator.send_request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})[0] == 200
        time.sleep(10)
        query = {"type": "count", "cache": False, "timeout": "10s"}
        assert coordinator.send_request("POST", QUERY_PATH, query)[0] == 200
        replicas = defaultdict(set)
        for node in cluster.nodes:
            for path in node.directory.glob("replicas/1-*"):
                replicas[tuple(path.name.split("-")[1:3])].add(node)
        spared_nodes = {coordinator, *cluster.find_nodes("voter")}
        lost_nodes = next(nodes for nodes in replicas.values() if len(nodes) == 3 and not nodes & spared_nodes)
        lost_ranges = [hash_range for hash_range, nodes in replicas.items() if nodes == lost_nodes]
        for node in lost_nodes:
            cluster.signal_node(node, signal_number)

        status, reply, _ = coordinator.send_request("POST", QUERY_PATH, query)
        if status != 503:
            pytest.fail(f"expected 503 partition_unavailable, got {status} {reply}")
        named_hashes = re.findall("hash range ([0-9a-f]{16})", reply["error"]["message"])
        if len(named_hashes) != 1 or not any(first <= named_hashes[0] <= last for first, last in lost_ranges):
            pytest.fail(f"expected the error to name one of {lost_ranges}, got {reply}")
