"""A voter with an old disk takes another node's answer for that of a voter, and acknowledged commits are lost.

Steps, on three nodes X, Y and Z:
  1. Commit 100 `first` events. Copy the disk of X.
  2. Kill Z. Commit 100 `second` events, which X and Y acknowledge.
  3. Kill X and Y. Start X with the copy. Start Z with its own disk at the address of Y, as DHCP or a container scheduler
     may assign it. Wait for 10 s.
  4. Start Y with its own disk at the former address of Z. Commit 100 `last` events, and count on every node.
Only one disk is old, and no operator command is used. With --control, Y and Z get two unused addresses.
In a cluster of four, the same happens if the node that is no voter gets the address of Y.

Got: X and Z elect a leader without Y, whose log is then overwritten. The `second` events are gone on every node, their
sequence is issued again, and the cluster is healthy without any warning.
Expected: X waits for Y, since "a voter whose disk may be an old copy takes no part until it has heard from every other
voter" (docs/guarantees.md). All events are counted.

Cause: `list_awaited_addresses` (crates/catalog/src/raft/recovery.rs:132) checks only that somebody answered at each voter's
address, and never compares `responder.id`. That is meant for a voter with an empty disk, but here the responder is a
known other member, and the one answer of Z counts for both Y and Z.
"""

import shutil
import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until

EVENT_COUNT = 100
X_INDEX, Y_INDEX, Z_INDEX = 0, 1, 2
# The indexes of the addresses at which Y and Z restart.
NEW_Y_INDEX, NEW_Z_INDEX = (3, 4) if IS_CONTROL else (Z_INDEX, Y_INDEX)


def create_rows(event_type):
    return [(f"user-{index}", 1790000000, event_type) for index in range(EVENT_COUNT)]


def case():
    with ManualCluster(5) as cluster:
        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        cluster.send_rows("ads", create_rows("first"))
        cluster.kill_nodes(X_INDEX)
        shutil.copytree(cluster.get_data_directory(X_INDEX), cluster.directory / "copy")
        cluster.start_node(X_INDEX)
        cluster.wait_until_healthy([0, 1, 2])

        cluster.kill_nodes(Z_INDEX)
        sequence = cluster.send_rows("ads", create_rows("second"))
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence})[0] == 200
        cluster.kill_nodes(X_INDEX, Y_INDEX)

        new_indexes = [X_INDEX, NEW_Y_INDEX, NEW_Z_INDEX]
        cluster.start_node(X_INDEX, data_directory=cluster.directory / "copy", join_indexes=new_indexes)
        cluster.start_node(NEW_Z_INDEX, data_directory=cluster.get_data_directory(Z_INDEX), join_indexes=new_indexes)
        time.sleep(10)
        cluster.start_node(NEW_Y_INDEX, data_directory=cluster.get_data_directory(Y_INDEX), join_indexes=new_indexes)
        cluster.wait_until_healthy(new_indexes)

        sequence = cluster.send_rows("ads", create_rows("last"))
        expected = {"first": EVENT_COUNT, "second": EVENT_COUNT, "last": EVENT_COUNT}
        for index in new_indexes:
            query = {"type": "count", "breakdown": ["event_type"], "min_snapshot": sequence}
            answer = wait_until(
                lambda: (reply := cluster.query("ads", query, index=index))[0] == 200 and reply[1], 60, "an answer"
            )
            counts = {row["group"][0]: row["events"] for row in answer["rows"]}
            check(
                counts == expected,
                f"{cluster.addresses[index]} counts {counts} at snapshot {answer['snapshot']}; expected {expected}",
            )


run_case(case)
