"""New nodes to which the leader cannot connect."""

import shutil
import tempfile
import time
from typing import Any

import pytest

from support.harness import wait_until
from support.history_cluster import NamespaceCluster, Node

EVENT_COUNT = 1000


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_queries_continue_if_many_unreachable_nodes_join():
    """Queries continue if many unreachable nodes join.

    Steps: three nodes have 1,000 events. Start 18 more, whose ports a firewall closes to the first three. Their own
    connections work. Query the first node every half second. Requires root, for the namespaces.
    """
    event_count = 1000
    new_node_count = 18
    observation_seconds = 45
    max_failure_count = 10
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, 3, thread_count=1) as cluster:
        old_nodes = list(cluster.nodes)
        node = old_nodes[0]
        assert node.send_request("PUT", "/v1/datasets/ads", {})[0] == 200
        body = "user_id,timestamp,event_type\n" + "".join(f"{index},1790000000,click\n" for index in range(event_count))
        reply = node.send_request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})[1]
        query = {"type": "count", "min_snapshot": reply["sequence"]}
        new_nodes = [Node(cluster, 3 + index) for index in range(new_node_count)]
        cluster.set_rules(cluster.build_cut_rules(old_nodes, new_nodes, "reject with tcp reset"))
        for _ in new_nodes:
            cluster.add_node()

        failures, deadline = [], time.monotonic() + observation_seconds
        while time.monotonic() < deadline and len(failures) < max_failure_count:
            status, reply, _ = node.send_request("POST", "/v1/datasets/ads/query", query)
            failures = [*failures, reply] if status != 200 else []
            time.sleep(0.5)
        counts = [entry["partition_count"] for entry in cluster.get_status()["nodes"]]
        print(f"partition counts: {counts}")
        assert not failures, f"the last {len(failures)} queries failed with {failures[-1:]}"


def get_status(cluster: NamespaceCluster) -> Any:
    return wait_until(cluster.get_status, 30, "the status")


def start_removal(cluster: NamespaceCluster, node: Node) -> None:
    """Request the removal of `node`, which continues after the request's timeout."""
    status, reply, _ = cluster.nodes[0].send_request(
        "POST", "/v1/cluster/remove-node", {"node": node.address}, timeout=5
    )
    assert status == 200 or "TimeoutError" in str(reply), reply


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_repair_during_removal_skips_unreachable_nodes():
    """Repair during a removal skips unreachable nodes.

    Steps: five nodes have 1,000 events. Start three more, whose ports a firewall closes to the first five. Run
    `remove-node` for node 3, which is up. Kill node 4 and remove it too, so that its repair starts without the delay of
    five minutes. Requires root, for the namespaces.
    """
    event_count = 1000
    new_node_count = 3
    probe_seconds = 10
    repair_timeout_seconds = 90
    with (
        tempfile.TemporaryDirectory() as directory,
        NamespaceCluster(directory, 5, ["--flush-interval", "2s"], thread_count=1) as cluster,
    ):
        old_nodes = list(cluster.nodes)
        assert old_nodes[0].send_request("PUT", "/v1/datasets/ads", {})[0] == 200
        body = "user_id,timestamp,event_type\n" + "".join(f"{index},1790000000,click\n" for index in range(event_count))
        assert (
            old_nodes[0].send_request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})[0] == 200
        )
        new_nodes = [Node(cluster, len(old_nodes) + index) for index in range(new_node_count)]
        cluster.set_rules(cluster.build_cut_rules(old_nodes, new_nodes, "reject with tcp reset"))
        for _ in new_nodes:
            cluster.add_node()
        wait_until(lambda: len(get_status(cluster)["nodes"]) == len(cluster.nodes), 30, "the new nodes to join")
        time.sleep(probe_seconds)
        start_removal(cluster, old_nodes[3])
        cluster.kill_node(old_nodes[4])
        wait_until(lambda: get_status(cluster)["under_replicated_partitions"], 30, "node 4 to be down")
        start_removal(cluster, old_nodes[4])

        deadline = time.monotonic() + repair_timeout_seconds
        while partition_count := (status := get_status(cluster))["under_replicated_partitions"]:
            nodes = [(node["state"], node["partition_count"]) for node in status["nodes"]]
            assert time.monotonic() < deadline, f"{partition_count} partitions are under-replicated on {nodes}"
            time.sleep(1)


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_queries_continue_if_unreachable_nodes_join():
    """Queries continue if unreachable nodes join.

    Steps: three nodes have 1,000 events. Start three more, one per zone, whose ports a firewall closes to the first
    three. Their own connections work. Query the first node every half second. Requires root, for the namespaces.
    """
    event_count = 1000
    observation_seconds = 30
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, 3, thread_count=1) as cluster:
        old_nodes = list(cluster.nodes)
        node = old_nodes[0]
        assert node.send_request("PUT", "/v1/datasets/ads", {})[0] == 200
        body = "user_id,timestamp,event_type\n" + "".join(f"{index},1790000000,click\n" for index in range(event_count))
        sequence = node.send_request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})[1][
            "sequence"
        ]
        new_nodes = [Node(cluster, index) for index in range(3, 6)]
        cluster.set_rules(cluster.build_cut_rules(old_nodes, new_nodes, "reject with tcp reset"))
        for _ in range(3):
            cluster.add_node()

        failures, deadline = [], time.monotonic() + observation_seconds
        while time.monotonic() < deadline:
            query = {"type": "count", "min_snapshot": sequence}
            status, reply, _ = node.send_request("POST", "/v1/datasets/ads/query", query)
            failures = [*failures, reply] if status != 200 else []
            time.sleep(0.5)
        status = cluster.get_status()
        nodes = [(entry["state"], entry["partition_count"]) for entry in status["nodes"]]
        assert not failures, (
            f"the last {len(failures)} queries failed with {failures[-1:]}; the states and partition counts are {nodes}, "
            f"and unavailable_partitions is {status['unavailable_partitions']}"
        )


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_unreachable_replacement_does_not_reduce_voter_count():
    """An unreachable replacement does not reduce the voter count.

    Steps: start 15 nodes, of which five vote. Give a node without a vote an empty disk, and start it again behind a
    firewall that closes its port to the others. Its own connections work. Requires root, for the namespaces.
    """
    node_count = 15
    observation_seconds = 40
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, node_count, thread_count=1) as cluster:
        wait_until(lambda: len(cluster.find_nodes("voter")) == 5, 60, "five voters")
        voters = cluster.find_nodes("voter")
        node = [node for node in cluster.nodes if node not in voters][-1]
        cluster.kill_node(node)
        shutil.rmtree(node.directory)
        cluster.set_rules(cluster.build_cut_rules(cluster.nodes, [node], "reject with tcp reset"))
        cluster.start_node(node)
        time.sleep(observation_seconds)
        entries = wait_until(cluster.get_status, 30, "the status")["nodes"]
        voter_count, up_count = (
            sum(entry["voter"] for entry in entries),
            sum(entry["state"] == "up" for entry in entries),
        )
        print(f"{up_count} nodes are up, and {voter_count} vote")
        assert voter_count >= 5, f"expected 5 voters among {up_count} nodes that are up, got {voter_count}"


REMOVAL_TIMEOUT = 30
RECOVERY_TIMEOUT = 45


def send_events(node, event_type):
    rows = "".join(f"{index},1790000000,{event_type}\n" for index in range(EVENT_COUNT))
    body = "user_id,timestamp,event_type\n" + rows
    return node.send_request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})


def retry_request(send_request):
    """Return the first successful (status, body), or the last one after RECOVERY_TIMEOUT."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT
    while (response := send_request())[0] != 200 and time.monotonic() < deadline:
        time.sleep(0.5)
    return response[:2]


def replace_node(cluster, leader, old_node):
    new_node = cluster.add_node(old_node.zone)
    wait_until(lambda: new_node.send_request("GET", "/v1/ready")[0] == 200, 30, f"node {new_node.index} to be ready")
    time.sleep(3)

    def remove_node():
        body = {"node": old_node.address}
        return leader.send_request("POST", "/v1/cluster/remove-node", body, timeout=REMOVAL_TIMEOUT)[0] == 200

    if not remove_node():
        # The removal may wait for the end of the partition.
        cluster.set_rules([])
        wait_until(remove_node, 90, f"the removal of node {old_node.index}")
    cluster.kill_node(old_node)
    old_node.is_member = False


@pytest.mark.parametrize("removes_one_node", [False, True], ids=["two_nodes", "one_node"])
@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_removal_beside_unreachable_nodes_keeps_every_copy(removes_one_node):
    """A removal beside unreachable nodes keeps every copy.

    Steps: three nodes have 1,000 events. Replace two of them, one at a time: start a new node in its zone, wait until
    that is ready, run `remove-node` for the old one, and switch it off once the command succeeds. The first node, which
    leads, cannot open connections to the new ones. Then empty the first node's disk, end the partition and start that
    node again. Requires root, for the namespaces.
    """
    # The segments of a leaving node can delay its removal until the next flush, which must precede REMOVAL_TIMEOUT.
    node_options = ["--flush-interval", "2s"]
    with (
        tempfile.TemporaryDirectory() as directory,
        NamespaceCluster(directory, 3, node_options, thread_count=1) as cluster,
    ):
        (leader,) = cluster.find_nodes("leader")
        assert leader.send_request("PUT", "/v1/datasets/ads", {})[0] == 200
        sequence = send_events(leader, "view")[1]["sequence"]
        cluster.set_rules(cluster.build_cut_rules([leader], [Node(cluster, 3), Node(cluster, 4)]))
        for old_node in [node for node in cluster.nodes if node is not leader][: 1 if removes_one_node else 2]:
            replace_node(cluster, leader, old_node)
        nodes = [(node["state"], node["voter"], node["partition_count"]) for node in cluster.get_status()["nodes"]]
        context = f"after remove-node, the states, votes and partition counts were {nodes}"

        cluster.kill_node(leader)
        cluster.set_rules([])
        if not removes_one_node:
            shutil.rmtree(leader.directory)
            cluster.start_node(leader)
        node, query = cluster.nodes[3], {"type": "count", "min_snapshot": sequence, "timeout": "5s"}
        status, reply = retry_request(lambda: node.send_request("POST", "/v1/datasets/ads/query", query))
        assert status == 200, f"the query gave {reply}; {context}"
        status, reply = retry_request(lambda: send_events(node, "click"))
        assert status == 200, f"the write gave {reply}; {context}"
