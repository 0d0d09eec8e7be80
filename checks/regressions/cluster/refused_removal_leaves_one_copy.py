"""A refused `remove-node` leaves one copy of every partition if the member that is down has lost its address.

Steps, on three nodes whose addresses are reassigned, as by DHCP or a container runtime:
1. Kill nodes 1 and 2. Node 1 starts again at the address of node 2, which is now listed as down. Commit 100 events.
2. Run `remove-node` for node 0. It fails with 409, because node 0 must keep its vote while node 2 is down.
3. Node 1 returns with an empty disk, and node 2 with its own. Count the events.
With --control node 1 starts at an unused address, so node 2 is down in the ordinary way.

Got: after step 2 node 0, which still runs and is a member, has deleted all its stores. After step 3 every query fails with
`partition_unavailable`: one lost disk among three members has lost acknowledged events.
Expected, as in the control: node 0 keeps its stores until node 2 has caught up, and all events are counted. docs/operations.md:
"one other replica of each partition may be down"; docs/guarantees.md: one empty disk is rebuilt on top of crashes.

Cause: the placement (crates/catalog/src/leader/placement/mod.rs) reads only `members`, where a displaced member is `Replaced`.
It plans groups of one node, although voters, status and `get_min_copy_count` count that member as down.
"""

import shutil
import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until

EVENT_COUNT = 100
RECOVERY_TIMEOUT = 30


def case():
    with ManualCluster(4, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:
        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")

        cluster.kill_nodes(1, 2)
        moved_index = 3 if IS_CONTROL else 2
        cluster.start_node(moved_index, data_directory=cluster.get_data_directory(1))
        sequence = cluster.send_rows("ads", [(f"u{number}", 1790000000, "view") for number in range(EVENT_COUNT)])
        query = {"type": "count", "min_snapshot": sequence, "timeout": "3s"}
        wait_until(lambda: cluster.query("ads", query)[0] == 200, 30, "the batch to be visible")
        time.sleep(10)

        status, reply = cluster.request("POST", "/v1/cluster/remove-node", {"node": cluster.addresses[0]})
        assert status == 409, reply
        time.sleep(10)
        store_count = len(list((cluster.get_data_directory(0) / "replicas").iterdir()))

        cluster.kill_nodes(moved_index)
        shutil.rmtree(cluster.get_data_directory(1))
        cluster.start_node(moved_index, data_directory=cluster.get_data_directory(1), join_indexes=range(4))
        cluster.start_node(1, data_directory=cluster.get_data_directory(2), join_indexes=range(4))
        deadline = time.monotonic() + RECOVERY_TIMEOUT
        while (response := cluster.query("ads", query, index=1))[0] != 200 and time.monotonic() < deadline:
            time.sleep(0.5)
        check(response[0] == 200, f"node 0 kept {store_count} stores after the 409, and the query gave {response[1]}")
        check(response[1]["rows"][0]["events"] == EVENT_COUNT, f"the rows are {response[1]['rows']}")


run_case(case)
