"""A copy of a sole voter's disk gains voters of its own, and its nodes then meet those of the original cluster.

Steps: found a cluster of one node, and copy its directory. Grow the original to three nodes, commit a batch, and stop it.
Start the copy at another address, grow it to three nodes, and commit another batch. Start two nodes of the original with
the copy's nodes in `--join`, and later the third. With --control, their lists name only the original's nodes.

Expected: each cluster has exactly the batch that it acknowledged.

Cause: both clusters have one cluster id, so a restarted voter takes the copy's newer membership for that of its own cluster.
"""

import shutil
import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until

ORIGINAL_INDEXES, COPY_INDEXES = [0, 1, 2], [3, 4, 5]


def grow_and_commit(cluster, indexes, event_type):
    for index in indexes[1:]:
        cluster.start_node(index, join_indexes=indexes)
    cluster.wait_until_healthy(indexes)
    cluster.send_rows("ads", [(f"u{number}", 1790000000, event_type) for number in range(100)], index=indexes[0])


def count_events(cluster, index):
    def try_query():
        status, answer = cluster.query("ads", {"type": "count", "breakdown": ["event_type"]}, index=index)
        return status == 200 and {row["group"][0]: row["events"] for row in answer["rows"]}

    try:
        return wait_until(try_query, 20, "an answer")
    except TimeoutError:
        return None


def case():
    with ManualCluster(6) as cluster:
        cluster.start_node(0, join_indexes=[])
        cluster.initialize(1)
        cluster.create_dataset("ads")
        cluster.kill_nodes(0)
        shutil.copytree(cluster.get_data_directory(0), cluster.get_data_directory(3))
        cluster.start_node(0, join_indexes=[])
        grow_and_commit(cluster, ORIGINAL_INDEXES, "original")
        cluster.kill_nodes(*ORIGINAL_INDEXES)

        cluster.start_node(3, join_indexes=[])
        grow_and_commit(cluster, COPY_INDEXES, "copy")
        for index in (1, 2):
            cluster.start_node(index, join_indexes=ORIGINAL_INDEXES + ([] if IS_CONTROL else COPY_INDEXES))
        time.sleep(10)
        cluster.start_node(0)
        counts = [count_events(cluster, index) for index in range(6)]
        check(counts == [{"original": 100}] * 3 + [{"copy": 100}] * 3, f"the six nodes count {counts}")


run_case(case)
