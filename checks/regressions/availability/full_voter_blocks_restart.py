"""With one voter's disk full, a restart of the cluster never ends, although all three nodes run and answer.

Steps, on three nodes: commit a batch, and kill every node. Other files fill the disk of node 2. Start every node, and send a
batch for 30 seconds. If it is refused, override the quorum, as the error advises, and send it again.
With --control, the disk is not filled.

Got: no node becomes ready: "this voter restarted and waits for" node 2. The override gets 500 if it chooses the log of
node 2, which wins a tie by its address. A reboot of only one other voter's machine also stops all commits.
Expected: nodes 0 and 1 serve, as before 5fb327ae. The fault model of docs/guarantees.md allows any number of full disks, at
the cost of only those nodes.

Cause: `has_saved_generation` (crates/catalog/src/raft/recovery.rs) discards the status of a voter that cannot write
`catalog/generations`, and `write_atomic` needs a new block for that.
"""

import shutil
import time

from tmpfs_cluster import TmpfsCluster

from harness import IS_CONTROL, BugFound, run_case


def send_batch(cluster, timeout):
    """Return the first successful (status, reply), or the last one within `timeout` seconds."""
    body, deadline = "user_id,timestamp,event_type\nana,1790000000,click\n", time.monotonic() + timeout
    while True:
        response = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
        if response[0] == 200 or time.monotonic() > deadline:
            return response
        time.sleep(0.5)


def case():
    with TmpfsCluster(3, disk_mebibytes=120, thread_count=1) as cluster:
        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy(range(3))
        cluster.create_dataset("ads")
        assert send_batch(cluster, 30)[0] == 200
        time.sleep(1)
        cluster.kill_nodes(0, 1, 2)
        if not IS_CONTROL:
            path = cluster.get_data_directory(2)
            (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free))
        for index in range(3):
            cluster.start_node(index)
        if (response := send_batch(cluster, 30))[0] != 200:
            override = cluster.request("POST", "/v1/cluster/override-quorum", {}, timeout=60)
            raise BugFound(f"a batch got {response}; the override got {override}; then {send_batch(cluster, 20)}")


run_case(case)
