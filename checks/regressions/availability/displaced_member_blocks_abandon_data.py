"""`abandon-data` fails halfway because of a member that lost its address before the lost load began, and holds nothing.

Steps, on six nodes:
1. A seventh node joins behind a firewall, so it gets no data, and is switched off. A member restarts at its address. (A member
   with data is in the same state once its partitions are rebuilt.)
2. Commit a load. Destroy the three replicas of a partition.
3. Run `abandon-data` for those three, and count.
With --control, the member restarts at its own address, and the seventh node is removed.

Got: 503 "no reachable node has slice 0 of part 0: ... node X, formerly at ..., is down" at every attempt. The partition stays
unavailable.
Expected: the loss is recorded and queries work again, as before b24afb37. `abandon_data` itself requires only the displaced
members that the catalog refers to.

Cause: `list_displacement_failures` (crates/cluster/src/load/staged/fetch.rs) includes displaced members that have been retired,
so `FetchError::Missing` never occurs again.

Needs: root, `unshare`, `setpriv`, `ip` and `nft`.
"""

import os
import subprocess
import tempfile
import time

from history_cluster import NamespaceCluster, Node, enter_namespaces

from harness import IS_CONTROL, check, run_case, wait_until


def request_with_retries(node, path, body, timeout):
    """Return the first successful (status, reply) of a POST, or the last one within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while (response := node.send_request("POST", path, body, timeout=30)[:2])[0] != 200 and time.monotonic() < deadline:
        time.sleep(1)
    return response


def displace_empty_member(cluster):
    cluster.set_rules(cluster.build_cut_rules(cluster.nodes, [Node(cluster, 6)], "reject with tcp reset"))
    new_node = cluster.add_node()
    wait_until(lambda: len(cluster.get_status()["nodes"]) == 7, 30, "the seventh node to join")
    time.sleep(5)
    cluster.kill_node(new_node)
    new_node.is_member = False
    cluster.set_rules([])
    member = next(node for node in cluster.nodes if node not in cluster.find_nodes("voter"))
    cluster.kill_node(member)
    if not IS_CONTROL:
        member.host, member.port, member.address = new_node.host, new_node.port, new_node.address
    cluster.nodes.remove(new_node)
    cluster.start_node(member)
    if IS_CONTROL:
        assert request_with_retries(member, "/v1/cluster/remove-node", {"node": new_node.address}, 30)[0] == 200
    wait_until(lambda: member.send_request("GET", "/v1/ready")[0] == 200, 30, "the restarted member")
    time.sleep(8)
    wait_until(lambda: cluster.get_status()["under_replicated_partitions"] == 0, 30, "three replicas")


def case():
    with (
        tempfile.TemporaryDirectory() as directory,
        NamespaceCluster(directory, 6, ["--flush-interval", "10m"], thread_count=1) as cluster,
    ):
        displace_empty_member(cluster)
        voters, first_node = cluster.find_nodes("voter"), cluster.nodes[0]
        groups = [
            [node for node in cluster.nodes if f"http://{node.address}" in partition["replicas"]]
            for partition in first_node.send_request("GET", "/v1/cluster/partitions")[1]["partitions"]
        ]
        lost_nodes = min(groups, key=lambda group: sum(node in voters for node in group))
        entry_node = next(node for node in cluster.nodes if node not in lost_nodes)
        path = cluster.directory / "events.csv"
        path.write_text("user_id,timestamp,event_type\n" + "".join(f"u{n},1790000000,click\n" for n in range(1000)))
        environment = {**os.environ, "USERSEQ_URL": f"http://{entry_node.address}"}
        subprocess.run([cluster.binary_path, "load", "ads", path], env=environment, check=True, capture_output=True)
        for node in lost_nodes:
            cluster.kill_node(node)

        body = {"lost_nodes": [node.address for node in lost_nodes]}
        response = request_with_retries(entry_node, "/v1/cluster/abandon-data", body, 30)
        answer = request_with_retries(entry_node, "/v1/datasets/ads/query", {"type": "count"}, 20)
        states = [node["state"] for node in cluster.get_status()["nodes"]]
        check(response[0] == answer[0] == 200, f"abandon-data got {response}, and a count {answer}; nodes: {states}")


enter_namespaces()
run_case(case)
