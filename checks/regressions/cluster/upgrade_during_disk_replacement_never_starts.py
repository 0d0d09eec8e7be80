"""An upgrade while a voter's empty disk has joined, but has not replaced it yet, leaves the cluster without a quorum.

Steps: three nodes of release 0.3.0 (USERSEQ_RELEASED_BIN). Empty the directory of one and start it again at its address. Before
it has become a voter, stop every node and start the new build on all three. That window is a second or two in a healthy
cluster; here a paused node keeps it open. With --control, the new build runs from the start.

Got: all three nodes run and answer each other, but every request gets `no_quorum`: "this voter restarted and waits for" the
address of the node that is running. It lasts until an override, or until that directory is emptied once more.
Expected: the cluster resumes, as with --control and as 0.3.0 does. docs/guarantees.md: "An empty directory at its address answers
for it", and "nodes rejoin unaided".

Cause: `VoterStatuses::has_answered` (crates/catalog/src/raft/recovery.rs) accepts a replacement only if `is_address_saved`. The
identity file of an earlier release has no address, and `Catalog::start` saves one only for a node without a cluster id.
Otherwise it is saved after the registration, which needs the quorum that waits for it.
"""

import shutil
import signal
import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, get_binary_path, run_case


def case():
    old_binary_path = get_binary_path("USERSEQ_BIN" if IS_CONTROL else "USERSEQ_RELEASED_BIN")
    with ManualCluster(3, thread_count=1, binary_path=old_binary_path) as cluster:
        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        sequence = cluster.send_rows("ads", [("ana", 1_790_000_000, "click")])

        cluster.signal_node(1, signal.SIGSTOP)
        cluster.kill_nodes(2)
        shutil.rmtree(cluster.get_data_directory(2))
        cluster.start_node(2)
        time.sleep(4)

        cluster.kill_nodes(0, 1, 2)
        cluster.binary_path = get_binary_path()
        for index in range(3):
            cluster.start_node(index)
        try:
            cluster.wait_until_healthy([0, 1, 2], timeout=40)
        except TimeoutError:
            check(False, f"all nodes run, but node 0 answers {cluster.request('GET', '/v1/ready')}")
        status, body = cluster.query("ads", {"type": "count", "min_snapshot": sequence})
        check(status == 200 and body["rows"][0]["events"] == 1, f"expected 1 event, got {status} {body}")


run_case(case)
