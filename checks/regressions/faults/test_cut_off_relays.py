"""Nodes that pass requests on to others in a large cluster, and cannot connect to those."""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.history_cluster import NamespaceCluster

EVENT_COUNT = 1000
ROWS = "user_id,timestamp,event_type\n" + "".join(f"{index},1790000000,click\n" for index in range(EVENT_COUNT))
CSV_HEADERS = {"Content-Type": "text/csv"}
REJECT = "reject with tcp reset"
COMMIT_TIMEOUT_SECONDS = 45


def send_checked_request(node, method, path, body=None, headers=None):
    status, reply, _ = node.send_request(method, path, body, headers, timeout=60)
    assert status == 200, reply
    return reply


def list_failed_queries(nodes, dataset_name):
    def run_query(node):
        return node.send_request("POST", f"/v1/datasets/{dataset_name}/query", {"type": "count", "cache": False})[:2]

    with ThreadPoolExecutor(len(nodes)) as executor:
        return [reply for status, reply in executor.map(run_query, nodes) if status != 200]


def stage_load(node):
    """Return the path of a new load that has one finished part."""
    load_id = send_checked_request(node, "POST", "/v1/datasets/ads/loads", {})["load_id"]
    path = f"/v1/datasets/ads/loads/{load_id}"
    send_checked_request(node, "PUT", f"{path}/parts/0/attempts/1/slices/0", ROWS, CSV_HEADERS)
    send_checked_request(node, "PUT", f"{path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": EVENT_COUNT})
    return path


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("has_trigger", [True, False])
def test_queries_continue_beside_node_without_outbound_connections(has_trigger):
    """Steps: start 24 nodes, whose first query of a dataset has delegates. Reject the connections that one non-voter opens,
    and without the trigger also those that are opened to it. Query all other nodes. Repeat that for several nodes.
    """
    attempt_count = 6
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, 24, thread_count=1) as cluster:
        voters = cluster.find_nodes("voter")
        for cut_node in [node for node in cluster.nodes if node not in voters][:attempt_count]:
            dataset_name, other_nodes = f"ads{cut_node.index}", [node for node in cluster.nodes if node is not cut_node]
            send_checked_request(voters[0], "PUT", f"/v1/datasets/{dataset_name}", {})
            send_checked_request(voters[0], "POST", f"/v1/datasets/{dataset_name}/events", ROWS, CSV_HEADERS)
            time.sleep(3)
            inbound_rules = [] if has_trigger else cluster.build_cut_rules(other_nodes, [cut_node], REJECT)
            cluster.set_rules(cluster.build_cut_rules([cut_node], other_nodes, REJECT) + inbound_rules)
            if failures := list_failed_queries(other_nodes, dataset_name):
                pytest.fail(f"expected no failure beside node {cut_node.index}, got {len(failures)}: {failures[0]}")
            cluster.set_rules([])
            assert cluster.wait_until_healthy(60)


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("node_count", [48, 30])
def test_load_commits_while_two_zones_cannot_reach_each_other(node_count):
    """Steps: reject the connections between the two zones without the catalog's leader. Commit a load through each node
    of the third zone, which reaches all nodes. Clusters of up to 32 nodes use no relay.
    """
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, node_count, thread_count=1) as cluster:
        (leader,) = cluster.find_nodes("leader")
        send_checked_request(leader, "PUT", "/v1/datasets/ads", {})
        load_paths = {node: stage_load(node) for node in cluster.nodes if node.zone == leader.zone}
        zones = [[node for node in cluster.nodes if node.zone == zone] for zone in "abc" if zone != leader.zone]
        cluster.set_rules(cluster.build_cut_rules(*zones, REJECT) + cluster.build_cut_rules(*zones[::-1], REJECT))

        for node, path in load_paths.items():
            deadline = time.monotonic() + COMMIT_TIMEOUT_SECONDS
            while (response := node.send_request("POST", f"{path}/commit", timeout=60))[0] != 200:
                if time.monotonic() > deadline:
                    pytest.fail(f"expected a commit within {COMMIT_TIMEOUT_SECONDS} s, got {response[1]}")
