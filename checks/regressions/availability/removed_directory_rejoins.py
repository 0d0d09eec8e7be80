"""The data directory of a removed node rejoins once another node has used its address.

Steps, on four nodes:
  1. Remove node 3 with `cluster remove-node`, stop it, and keep its directory.
  2. Start a node with an empty directory at the same address, as the documentation says, and wait until it has joined.
  3. Stop that node, and start the removed directory at the address, as after mounting the former disk.
With --control, step 2 is left out.

Got: the removed node's id is `up` again and receives partitions, and the member of step 2 is evicted.
Expected: "Its data directory cannot rejoin" (docs/operations.md, Shrinking).

Cause: `RegisterMember::apply` (crates/catalog/src/state/members.rs:194) turns every earlier member at the address into
`Replaced`, also one that is `Removed`. `RetireMember` then forgets it, and an unknown or replaced id registers as `Active`.
"""

import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case


def list_nodes(cluster):
    return cluster.request("GET", "/v1/cluster")[1]["nodes"]


def case():
    with ManualCluster(4, node_options=["--flush-interval", "1s"]) as cluster:
        for index in range(4):
            cluster.start_node(index)
        cluster.initialize(4)
        cluster.wait_until_healthy([0, 1, 2, 3])
        removed_id = next(node["id"] for node in list_nodes(cluster) if node["url"].rstrip("/") == cluster.urls[3])
        result = cluster.run_command("cluster", "remove-node", cluster.urls[3])
        assert result.returncode == 0, result.stderr
        cluster.kill_nodes(3)
        if not IS_CONTROL:
            cluster.start_node(3, data_directory=cluster.directory / "new-disk")
            cluster.wait_until_healthy([0, 1, 2, 3])
            cluster.kill_nodes(3)
        cluster.start_node(3)
        time.sleep(10)
        members = [node for node in list_nodes(cluster) if node["id"] == removed_id and node["state"] == "up"]
        check(not members, f"the removed directory is a member again: {members}")


run_case(case)
