"""An emptied node joins another cluster, which has taken an address of its `--join` list.

Steps: found cluster A on three nodes and stop it. Found cluster B on an empty directory at the address of A's second node.
Empty A's first node and start it with its old options. With --control, it also gets `--cluster-id` with the id of A.

Got: the node joins B, and accepts writes for it.
Expected: it waits for A.

Cause: an empty directory and its options name no cluster, so the node has the inputs of one that is added to B.
"""

import shutil

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until


def case():
    with ManualCluster(3) as cluster:
        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster_id = cluster.request("GET", "/v1/cluster")[1]["cluster_id"]
        cluster.kill_nodes(0, 1, 2)
        for index in (0, 1):
            shutil.rmtree(cluster.get_data_directory(index))
        cluster.start_node(1, join_indexes=[])
        wait_until(lambda: cluster.request("POST", "/v1/cluster/init", {"node_count": 1}, index=1)[0] == 200, 30, "B")
        cluster.node_options = ["--cluster-id", cluster_id] if IS_CONTROL else []
        cluster.start_node(0)
        try:
            wait_until(lambda: cluster.request("GET", "/v1/ready")[0] == 200, 15, "readiness")
        except TimeoutError:
            return
        check(False, "the node has joined the other cluster")


run_case(case)
