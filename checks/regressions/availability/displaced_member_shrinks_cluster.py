"""A cluster of three silently becomes one of two if a node returns at the address of a member that is down.

Steps, on three nodes whose addresses are reassigned, as by DHCP or a container runtime:
1. Kill nodes 1 and 2. Node 1 starts again at the address of node 2. Nobody removes node 2.
2. Read the status for 20 s.
3. Node 0 returns with an empty disk, and node 2 returns with its own disk at the former address of node 1. Commit a batch.
With --control node 1 starts at an unused address.

Got: the status lists two nodes, both up, and `under_replicated_partitions` is 0, although a member is down and there are two
copies. After step 3 every write gets `no_quorum`, although all three nodes run and only one disk was lost.
Expected, as in the control: `under_replicated_partitions` is above 0 while a node is down (docs/operations.md), and one empty disk
among three nodes is rebuilt "on top of" crashes (docs/guarantees.md).

Cause: `RegisterMember::apply` (crates/catalog/src/state/members.rs) marks the displaced member `Replaced`, and only purges and
`abandon-data` read `displaced_members`. `choose_voters` (leader/placement/voters.rs) therefore shrinks the voters to two, and
`count_under_replicated` (crates/cluster/src/status.rs) expects two copies.
"""

import shutil
import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until

OBSERVATION_SECONDS = 20


def case():
    with ManualCluster(4, thread_count=1) as cluster:
        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [("ana", 1790000000, "view")])

        cluster.kill_nodes(1, 2)
        moved_index = 3 if IS_CONTROL else 2
        cluster.start_node(moved_index, data_directory=cluster.get_data_directory(1))
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=moved_index)[0] == 200, 60, "the moved node")
        cluster.send_rows("ads", [("ben", 1790000000, "view")])
        time.sleep(OBSERVATION_SECONDS)
        status = cluster.request("GET", "/v1/cluster")[1]
        failures = []
        if status["under_replicated_partitions"] == 0:
            states = [node["state"] for node in status["nodes"]]
            failures.append(f"under_replicated_partitions is 0 and the states are {states} while node 2 is down")

        cluster.kill_nodes(0)
        shutil.rmtree(cluster.get_data_directory(0))
        cluster.start_node(0, join_indexes=range(4))
        cluster.start_node(1, data_directory=cluster.get_data_directory(2), join_indexes=range(4))
        try:
            cluster.send_rows("ads", [("cho", 1790000000, "view")], index=moved_index, timeout=45)
        except TimeoutError:
            reply = cluster.request("PUT", "/v1/datasets/other", {}, index=moved_index)
            failures.append(f"no commit for 45 s with all three nodes running: {reply}")
        check(not failures, "; ".join(failures))


run_case(case)
