"""A cluster moves partitions to new nodes that it cannot connect to, if more than 16 of them join.

Steps: three nodes have 1,000 events. Start 18 more, whose ports a firewall closes to the first three. Their own
connections work. Query the first node every half second. With --control, 15 such nodes join. Requires root, for the
namespaces.

Got: the new nodes receive partitions, whose reachable replicas are deleted. Every query through the old nodes then fails
with `partition_unavailable`.
Expected: queries continue. docs/operations.md: "A node to which the catalog leader cannot connect receives no partitions".

Cause: above MAX_OWN_SUSPECT_COUNT targets, `find_failed_nodes` (crates/catalog/src/leader/failure_detector.rs) delegates the
probes to the leader's children, and omits the share of a child that does not answer. The new nodes are such children.
`probe_targets` (targets.rs) takes every target that is not listed as failed for reachable.
"""

import tempfile
import time

from history_cluster import NamespaceCluster, Node, enter_namespaces

from harness import IS_CONTROL, check, run_case

EVENT_COUNT = 1000
NEW_NODE_COUNT = 15 if IS_CONTROL else 18
OBSERVATION_SECONDS = 45
MAX_FAILURE_COUNT = 10


def case():
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, 3, thread_count=1) as cluster:
        old_nodes = list(cluster.nodes)
        node = old_nodes[0]
        assert node.send_request("PUT", "/v1/datasets/ads", {})[0] == 200
        body = "user_id,timestamp,event_type\n" + "".join(f"{index},1790000000,click\n" for index in range(EVENT_COUNT))
        reply = node.send_request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})[1]
        query = {"type": "count", "min_snapshot": reply["sequence"]}
        new_nodes = [Node(cluster, 3 + index) for index in range(NEW_NODE_COUNT)]
        cluster.set_rules(cluster.build_cut_rules(old_nodes, new_nodes, "reject with tcp reset"))
        for _ in new_nodes:
            cluster.add_node()

        failures, deadline = [], time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline and len(failures) < MAX_FAILURE_COUNT:
            status, reply, _ = node.send_request("POST", "/v1/datasets/ads/query", query)
            failures = [*failures, reply] if status != 200 else []
            time.sleep(0.5)
        counts = [entry["partition_count"] for entry in cluster.get_status()["nodes"]]
        print(f"partition counts: {counts}")
        check(not failures, f"the last {len(failures)} queries failed with {failures[-1:]}")


enter_namespaces()
run_case(case)
