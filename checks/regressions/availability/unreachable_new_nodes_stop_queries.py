"""A healthy cluster moves partitions to new nodes that it cannot connect to, and then fails every query.

Steps: three nodes have 1,000 events. Start three more, one per zone, whose ports a firewall closes to the first three.
Their own connections work. Query the first node every half second. With --control the ports are open. Requires root, for
the namespaces.

Got: the new nodes are `up` and receive half of the partitions, whose three reachable replicas are then deleted. From then on
every query through the old nodes fails with `partition_unavailable`, although none of those has had a fault.
Expected: queries continue, as they did while the new nodes had no data. docs/operations.md: "Loads and queries continue
throughout", and a one-way partition is in the fault model.

Cause: a move needs only connections that its target opens: it copies, follows the log and reports. `promote_targets` and
`release_surplus_replicas` (crates/catalog/src/leader/placement/moves.rs) go by those reports, and the failure detector probes
only nodes whose heartbeats are missing. So nothing checks that any node can connect to the target.
"""

import tempfile
import time

from history_cluster import NamespaceCluster, Node, enter_namespaces

from harness import IS_CONTROL, check, run_case

EVENT_COUNT = 1000
OBSERVATION_SECONDS = 30


def case():
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, 3, thread_count=1) as cluster:
        old_nodes = list(cluster.nodes)
        node = old_nodes[0]
        assert node.send_request("PUT", "/v1/datasets/ads", {})[0] == 200
        body = "user_id,timestamp,event_type\n" + "".join(f"{index},1790000000,click\n" for index in range(EVENT_COUNT))
        sequence = node.send_request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})[1][
            "sequence"
        ]
        if not IS_CONTROL:
            new_nodes = [Node(cluster, index) for index in range(3, 6)]
            cluster.set_rules(cluster.build_cut_rules(old_nodes, new_nodes, "reject with tcp reset"))
        for _ in range(3):
            cluster.add_node()

        failures, deadline = [], time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            query = {"type": "count", "min_snapshot": sequence}
            status, reply, _ = node.send_request("POST", "/v1/datasets/ads/query", query)
            failures = [*failures, reply] if status != 200 else []
            time.sleep(0.5)
        status = cluster.get_status()
        nodes = [(entry["state"], entry["partition_count"]) for entry in status["nodes"]]
        check(
            not failures,
            f"the last {len(failures)} queries failed with {failures[-1:]}; the states and partition counts are {nodes}, "
            f"and unavailable_partitions is {status['unavailable_partitions']}",
        )


enter_namespaces()
run_case(case)
