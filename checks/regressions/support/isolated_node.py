"""Isolates one node of a `NamespaceCluster` from the others."""

import time

from support.harness import wait_until


def cut_off_follower(cluster):
    """Return the node that is cut off and the others, once they have declared it down."""
    leader = cluster.find_nodes("leader")[0]
    cut_node = next(node for node in cluster.nodes if node is not leader)
    other_nodes = [node for node in cluster.nodes if node is not cut_node]
    # The node first gets the newest snapshot.
    time.sleep(1)
    rules = cluster.build_cut_rules([cut_node], other_nodes) + cluster.build_cut_rules(other_nodes, [cut_node])
    cluster.set_rules(rules)
    wait_until(
        lambda: any(entry["state"] == "down" for entry in leader.send_request("GET", "/v1/cluster")[1]["nodes"]),
        30,
        "the node to be declared down",
    )
    return cut_node, other_nodes
