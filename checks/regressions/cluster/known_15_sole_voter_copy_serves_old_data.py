"""A disk copied while its node was the only voter forms a second cluster.

Steps: found a cluster of one node, commit 100 events and copy its directory. Grow to three nodes and commit 100 more.
Stop all nodes, put the copy in place, and start its node first, with all three addresses in --join. Commit 100 events
there. Then start the other two. With --control, the copy is taken after the growth.

Got: the node acknowledges a batch with a sequence that was already issued. After the other two have returned, the cluster
is healthy, but every node's answers mix the two histories: they lack a part of the 100 events that all three nodes had
acknowledged, and a part of the new batch. A restart does not repair that. In other runs the node never answers again.
Expected: no acknowledgement until it has heard from the other nodes. docs/guarantees.md lists the case as not covered,
but mentions only old answers of that node, not lost writes or lasting wrong answers of the cluster.

Cause: `list_awaited_addresses` (crates/catalog/src/raft/recovery.rs:140) lets a sole voter start without any seed. It
elects itself in a term in which it also led the real cluster, so Raft probably takes its other entries for matching ones.
"""

import shutil
import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case

EVENT_COUNT = 100


def create_rows(event_type):
    return [(f"user-{index}", 1790000000, event_type) for index in range(EVENT_COUNT)]


def copy_directory(cluster):
    cluster.kill_nodes(0)
    shutil.copytree(cluster.get_data_directory(0), cluster.directory / "copy")
    cluster.start_node(0)


def case():
    with ManualCluster(3) as cluster:
        cluster.start_node(0, join_indexes=[])
        cluster.initialize(1)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", create_rows("first"))
        if not IS_CONTROL:
            copy_directory(cluster)
        cluster.start_node(1)
        cluster.start_node(2)
        cluster.wait_until_healthy([0, 1, 2])
        if IS_CONTROL:
            copy_directory(cluster)
        cluster.send_rows("ads", create_rows("second"))
        cluster.kill_nodes(0, 1, 2)

        cluster.start_node(0, data_directory=cluster.directory / "copy")
        expected = {"first": EVENT_COUNT, "second": EVENT_COUNT, "last": EVENT_COUNT}
        try:
            cluster.send_rows("ads", create_rows("third"), timeout=8)
            expected["third"] = EVENT_COUNT
        except TimeoutError:
            pass
        time.sleep(2)
        cluster.start_node(1)
        cluster.start_node(2)
        try:
            cluster.wait_until_healthy([1, 0, 2])
        except TimeoutError as error:
            check(False, f"the cluster does not recover: {error}")
        sequence = cluster.send_rows("ads", create_rows("last"), index=1)
        for index in range(3):
            query = {"type": "count", "breakdown": ["event_type"], "min_snapshot": sequence}
            deadline = time.monotonic() + 30
            while (reply := cluster.query("ads", query, index=index, timeout=10))[
                0
            ] != 200 and time.monotonic() < deadline:
                time.sleep(0.5)
            check(reply[0] == 200, f"node {index} does not answer in a healthy cluster: {reply}")
            answer = reply[1]
            counts = {row["group"][0]: row["events"] for row in answer["rows"]}
            check(counts == expected, f"node {index} counts {counts}; the acknowledged events are {expected}")


run_case(case)
