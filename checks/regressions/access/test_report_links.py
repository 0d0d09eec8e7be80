"""Links that open one report without a token."""

import signal
import time

import pytest

from support.harness import Cluster, wait_until
from support.secured_cluster import SecuredCluster

REPORT_PATH = "/v1/datasets/ads/reports/weekly"


@pytest.mark.extended
def test_isolated_node_refuses_revoked_link():
    """An isolated node refuses a revoked link.

    Steps:
    1. Create a report and its link on a secured cluster of three nodes.
    2. Pause node 2, remove the link through node 0, pause nodes 0 and 1, and resume node 2 after it was declared down.
    3. Fetch the link from node 2 for 20 s.
    """
    with SecuredCluster(3) as cluster:
        admin_token = cluster.create_token("operator", "admin")
        cluster.send_checked(admin_token, "PUT", "/v1/datasets/ads", {"properties": {}})
        cluster.send_checked(admin_token, "PUT", REPORT_PATH, {"query": {"type": "count"}})
        link_path = cluster.send_checked(admin_token, "POST", f"{REPORT_PATH}/link")["path"]
        wait_until(lambda: cluster.send_with_token(None, "GET", link_path, index=2)[0] == 200, 30, "the link on node 2")
        cluster.signal_node(2, signal.SIGSTOP)
        # Requests that were sent to node 2 before it was declared down do not contain the removal.
        time.sleep(15)
        wait_until(
            lambda: cluster.send_with_token(admin_token, "DELETE", f"{REPORT_PATH}/link")[0] == 200, 60, "unlink"
        )
        cluster.signal_node(0, signal.SIGSTOP)
        cluster.signal_node(1, signal.SIGSTOP)
        cluster.signal_node(2, signal.SIGCONT)
        time.sleep(20)
        status, response = cluster.send_with_token(None, "GET", link_path, index=2)
        assert status != 0, response
        assert status != 200, f"node 2 serves the link 20 s after unlink: {response!r}"


def test_error_of_link_does_not_list_schema():
    """The error of a link does not list the schema.

    Steps:
    1. On a secured cluster, save a report that filters by the audience `buyers`, and create its link.
    2. Drop `buyers`, and fetch the link without a token.
    """
    dataset_path = "/v1/datasets/ads"
    unrelated_audience = "oncology_patients"
    with SecuredCluster(1) as cluster:
        token = cluster.create_token("operator", "admin")
        cluster.send_checked(token, "PUT", dataset_path, {"properties": {}})
        for name in ("buyers", unrelated_audience):
            cluster.send_checked(token, "PUT", f"{dataset_path}/audiences/{name}", {"type": "users"})
        query = {"type": "count", "user_filters": [{"audience": "buyers"}]}
        cluster.send_checked(token, "PUT", f"{dataset_path}/reports/weekly", {"query": query})
        link_path = cluster.send_checked(token, "POST", f"{dataset_path}/reports/weekly/link")["path"]
        cluster.send_checked(token, "DELETE", f"{dataset_path}/tables/buyers")
        time.sleep(3)
        status, response = cluster.send_with_token(None, "GET", link_path)
        assert status != 0, response
        assert unrelated_audience not in str(response), f"a request without a token got {status}: {response}"


def test_new_link_is_valid_on_every_node():
    """A new link is valid on every node.

    Steps: on five nodes, create a report's link through one node and fetch it at once from another, up to 300 times.
    """
    node_count = 5
    attempt_count = 300
    with Cluster(node_count, thread_count=1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        assert cluster.request("PUT", REPORT_PATH, {"query": {"type": "count"}})[0] == 200
        refusal_count = 0
        for attempt in range(attempt_count):
            status, link = cluster.request("POST", f"{REPORT_PATH}/link", index=attempt % node_count)
            assert status == 200, link
            index = (attempt + 1) % node_count
            refusal_count += cluster.request("GET", link["path"], index=index)[0] == 401
        assert refusal_count == 0, f"{refusal_count} of {attempt_count} new links got 401"


def test_unknown_link_does_not_list_voters():
    """An unknown link does not list the voters.

    Steps, on a secured cluster of three nodes: kill nodes 1 and 2, and at once send node 0 a request without a bearer
    token for a link of a dataset that does not exist.
    """
    with SecuredCluster(3) as cluster:
        cluster.send_checked(cluster.create_token("operator", "admin"), "PUT", "/v1/datasets/ads", {"properties": {}})
        cluster.kill_nodes(1, 2)
        status, response = cluster.send_with_token(None, "GET", "/v1/datasets/none/reports/none/link?token=none")
        assert status in (401, 503), response
        assert "127.0.0.1:" not in str(response), f"a request without credentials got {status} {response}"
