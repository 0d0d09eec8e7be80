"""No node serves after an upgrade from 0.3.0 if the disk of one voter is full.

Steps: three nodes of USERSEQ_RELEASED_BIN commit a batch and are killed. Other files fill the disk of node 2. Start the current
build on every node, and send a batch for 30 s.
Got: no commit, since the other voters wait for node 2.
Expected: nodes 0 and 1 serve. The fault model of docs/guarantees.md allows full disks, at the cost of only those nodes.
Cause: node 2 cannot allocate `catalog/generations-0` and `-1`, so `has_saved_generation` (crates/catalog/src/raft/recovery.rs)
discards its status.
Control: the disk is not filled.
Needs: permission to mount a tmpfs.
"""

import shutil

from tmpfs_cluster import TmpfsCluster

from harness import IS_CONTROL, BugFound, get_binary_path, run_case


def case():
    binary_path = get_binary_path("USERSEQ_RELEASED_BIN")
    with TmpfsCluster(3, disk_mebibytes=120, thread_count=1, binary_path=binary_path) as cluster:
        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy(range(3))
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [("ana", 1790000000, "click")])
        cluster.kill_nodes(0, 1, 2)
        if not IS_CONTROL:
            path = cluster.get_data_directory(2)
            (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free))
        cluster.binary_path = get_binary_path()
        for index in range(3):
            cluster.start_node(index)
        try:
            cluster.send_rows("ads", [("ben", 1790000000, "click")])
        except TimeoutError as error:
            raise BugFound(f"{error}; /v1/ready returns {cluster.request('GET', '/v1/ready')}") from error


run_case(case)
