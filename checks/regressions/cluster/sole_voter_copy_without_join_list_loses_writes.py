"""An old copy of a sole voter's disk that has no `--join` list acknowledges writes that its cluster never gets.

Steps: found a cluster of one node, and copy its directory. Grow to three nodes, commit a batch, and stop all nodes.
Start the copy without `--join`, and send it a batch. With --control, the copy starts with all three addresses.

Got: the batch is acknowledged, with a sequence that the cluster has already issued.
Expected: no acknowledgement.

Cause: nothing on that disk or in its options shows that the cluster has grown.
"""

import shutil

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case

ROWS = [("ana", 1790000000, "click")]


def case():
    with ManualCluster(3) as cluster:
        cluster.start_node(0, join_indexes=[])
        cluster.initialize(1)
        cluster.create_dataset("ads")
        cluster.kill_nodes(0)
        shutil.copytree(cluster.get_data_directory(0), cluster.directory / "copy")
        cluster.start_node(0, join_indexes=[])
        cluster.start_node(1)
        cluster.start_node(2)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.send_rows("ads", ROWS)
        cluster.kill_nodes(0, 1, 2)

        options = {} if IS_CONTROL else {"join_indexes": []}
        cluster.start_node(0, data_directory=cluster.directory / "copy", **options)
        try:
            sequence = cluster.send_rows("ads", ROWS, timeout=20)
        except TimeoutError:
            return
        check(False, f"the copy acknowledged a batch with sequence {sequence}")


run_case(case)
