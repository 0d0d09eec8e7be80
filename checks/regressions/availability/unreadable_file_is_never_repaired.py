"""A node with one unreadable sector in its Raft log, checkpoint or `idle-stores.0` never rejoins.

A bad sector gives EIO on read. So does a flipped bit on btrfs, which verifies checksums itself.

Steps, on three nodes, once for each file: kill node 2, make reads of the file's inode fail with EIO, and start the node.
With --control, the file's first byte is flipped instead, and the node is ready within seconds.

Got: for `catalog/raft/log` and `catalog/raft/checkpoint` the process exits with "Input/output error" at every start. For
`idle-stores.0`, whose copy `idle-stores.1` is intact, the node goes out of service and restarts itself without end. All 16
partitions stay under-replicated until an operator deletes the file.
Expected: the file is rebuilt, like a run file or segment with the same error. docs/guarantees.md exempts only
`catalog/identity`.

Cause: only `with_read_path` (crates/storage/src/error.rs:91) treats EIO as damage. `start`
(crates/catalog/src/raft/lifecycle.rs:101) discards a log only for `InvalidData` and `NotFound`, and
`restore_idle_intervals` (crates/cluster/src/replica/idle.rs:125) uses `with_path`, which takes the node out of service.

Needs: `cc`.
"""

import time

from disk_faults import DiskFaults
from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until

DAMAGED_NODE_INDEX = 2
RECOVERY_TIMEOUT_SECONDS = 25


def find_failure(file_name):
    with ManualCluster(3, node_options=["--flush-interval", "1s", "--snapshot-retention", "1s"]) as cluster:
        faults = DiskFaults(cluster.directory)
        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        for dataset_name in ("idle", "ads"):
            cluster.create_dataset(dataset_name)
            cluster.send_rows(dataset_name, [(f"user-{index}", 1790000000, "click") for index in range(100)])
        time.sleep(3)
        # The erasure makes the voters write a checkpoint.
        assert cluster.run_command("erase", "ads", "user-0", "--yes").returncode == 0
        path = cluster.get_data_directory(DAMAGED_NODE_INDEX) / file_name
        wait_until(path.exists, 30, file_name)
        cluster.kill_nodes(DAMAGED_NODE_INDEX)
        if IS_CONTROL:
            content = path.read_bytes()
            path.write_bytes(bytes([content[0] ^ 1]) + content[1:])
        else:
            faults.make_unreadable(path)
        cluster.start_node(DAMAGED_NODE_INDEX, faults.environment)
        try:
            time.sleep(3)
            cluster.wait_until_healthy([0, 1, 2], RECOVERY_TIMEOUT_SECONDS)
        except TimeoutError:
            exit_status = cluster.node_processes[DAMAGED_NODE_INDEX].poll()
            readiness = cluster.request("GET", "/v1/ready", index=DAMAGED_NODE_INDEX)
            return f"{file_name}: " + (
                f"the node is not ready: {readiness}" if exit_status is None else f"the node exited with {exit_status}"
            )


def case():
    failures = [
        failure
        for failure in map(find_failure, ["catalog/raft/log", "catalog/raft/checkpoint", "idle-stores.0"])
        if failure
    ]
    check(not failures, "; ".join(failures))


run_case(case)
