"""While a live node is removed, the partitions of a dead node wait for new nodes that the leader cannot connect to.

Steps: five nodes have 1,000 events. Start three more, whose ports a firewall closes to the first five. Run `remove-node` for node 3,
which is up. Kill node 4 and remove it too, so that its repair starts without the delay of five minutes. With --control, node 3 is not
removed. Requires root, for the namespaces.

Got: partitions stay under-replicated, although three reachable nodes in three zones have room.
Expected: they are rebuilt on those nodes, as in the control.

Cause: `select_excluded_ids` (crates/catalog/src/leader/targets.rs) excludes no node while a live one is draining. The unreachable
nodes then join replica groups, and no move to them starts.
"""

import tempfile
import time
from typing import Any

from history_cluster import NamespaceCluster, Node, enter_namespaces

from harness import IS_CONTROL, check, run_case, wait_until

EVENT_COUNT = 1000
NEW_NODE_COUNT = 3
PROBE_SECONDS = 10
REPAIR_TIMEOUT_SECONDS = 90


def get_status(cluster: NamespaceCluster) -> Any:
    return wait_until(cluster.get_status, 30, "the status")


def start_removal(cluster: NamespaceCluster, node: Node) -> None:
    """Request the removal of `node`, which continues after the request's timeout."""
    status, reply, _ = cluster.nodes[0].send_request(
        "POST", "/v1/cluster/remove-node", {"node": node.address}, timeout=5
    )
    assert status == 200 or "TimeoutError" in str(reply), reply


def case() -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        NamespaceCluster(directory, 5, ["--flush-interval", "2s"], thread_count=1) as cluster,
    ):
        old_nodes = list(cluster.nodes)
        assert old_nodes[0].send_request("PUT", "/v1/datasets/ads", {})[0] == 200
        body = "user_id,timestamp,event_type\n" + "".join(f"{index},1790000000,click\n" for index in range(EVENT_COUNT))
        assert (
            old_nodes[0].send_request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})[0] == 200
        )
        new_nodes = [Node(cluster, len(old_nodes) + index) for index in range(NEW_NODE_COUNT)]
        cluster.set_rules(cluster.build_cut_rules(old_nodes, new_nodes, "reject with tcp reset"))
        for _ in new_nodes:
            cluster.add_node()
        wait_until(lambda: len(get_status(cluster)["nodes"]) == len(cluster.nodes), 30, "the new nodes to join")
        time.sleep(PROBE_SECONDS)
        if not IS_CONTROL:
            start_removal(cluster, old_nodes[3])
        cluster.kill_node(old_nodes[4])
        wait_until(lambda: get_status(cluster)["under_replicated_partitions"], 30, "node 4 to be down")
        start_removal(cluster, old_nodes[4])

        deadline = time.monotonic() + REPAIR_TIMEOUT_SECONDS
        while partition_count := (status := get_status(cluster))["under_replicated_partitions"]:
            nodes = [(node["state"], node["partition_count"]) for node in status["nodes"]]
            check(time.monotonic() < deadline, f"{partition_count} partitions are under-replicated on {nodes}")
            time.sleep(1)


enter_namespaces()
run_case(case)
