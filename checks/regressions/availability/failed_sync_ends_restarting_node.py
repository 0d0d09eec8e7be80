"""A node exits for good if an fsync fails while it restarts itself after an earlier failed fsync.

Steps, on three nodes: half of the fsyncs of node 2 fail with EIO, for at most 60 s. Then the disk works again.
With --control the failures end as soon as the node is out of service, before it restarts itself.

Got: the node goes out of service, passes its test write, replaces its process, and then exits with status 1 ("Input/output
error"). Nothing restarts it, so all 16 partitions stay under-replicated after the disk has recovered.
Expected: for any number of failed fsyncs, "the node refuses writes or goes out of service, and restarts itself once the
disk accepts writes" (docs/guarantees.md, Fault model). No node exits by itself.

Cause: `run_node` (crates/server/src/server.rs:95) returns any error of `Server::start_node`, and the process ends. The
start has several fsyncs (`LocalDisk::open`, the identity, and `open_files` of segments and of staged loads), whereas
`test_write` (crates/server/src/resumption.rs:41) has one. Only errors after the start lead to another restart.

Needs: `cc`.
"""

import time

from disk_faults import DiskFaults
from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until

FAILING_NODE_INDEX = 2
MAX_FAILURE_SECONDS = 60


def case():
    with ManualCluster(3) as cluster:
        faults = DiskFaults(cluster.directory)
        for index in range(3):
            cluster.start_node(index, faults.environment if index == FAILING_NODE_INDEX else None)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        process = cluster.node_processes[FAILING_NODE_INDEX]
        faults.start_sync_failures()
        wait_until(
            lambda: cluster.request("GET", "/v1/ready", index=FAILING_NODE_INDEX)[0] != 200,
            30,
            "the first failed fsync",
        )
        deadline = time.monotonic() + (0 if IS_CONTROL else MAX_FAILURE_SECONDS)
        while process.poll() is None and time.monotonic() < deadline:
            time.sleep(0.2)
        faults.stop_sync_failures()
        last_line = (cluster.directory / "processes.log").read_text().splitlines()[-1]
        check(process.poll() is None, f"the node exited with status {process.poll()}: {last_line}")
        cluster.wait_until_healthy([0, 1, 2], timeout=100)


run_case(case)
