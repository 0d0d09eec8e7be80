"""Adding nodes to a nearly full cluster, as the runbook advises, takes the old nodes out of service and fails queries.

Steps: six nodes on file systems of their own hold 1,000 events. Other files leave 55 MiB on each, so batches get 429 and queries
continue. Start three more nodes with empty disks, and query the old nodes for 40 s. With --control, the disks have room.

Got: the old nodes log "cannot be copied", go out of service and restart themselves, again and again. Queries fail with
`partition_unavailable`, although no node, disk or connection has failed. One new node, or `remove-node`, has the same effect.
Expected: no node is down and no query fails. docs/operations.md, "A disk is nearly full": "queries continue", and "Free space,
delete events, or add nodes". Growing: "Loads and queries continue throughout".

Cause: the new groups also move partitions between old nodes. `Throttle::admits` (crates/catalog/src/leader/placement/moves.rs)
starts a move if its target has twice the partition's size free. `download_store` (crates/cluster/src/replica/recovery.rs) needs its
size, 64 MiB and twice the unflushed events, and otherwise calls `take_out_of_service`, even for the target of an optional move.
The node's intact replicas stop answering, and the leader moves them to other nodes that are as full.
Needs: permission to mount a tmpfs.
"""

import shutil
import time

from tmpfs_cluster import TmpfsCluster

from harness import IS_CONTROL, check, run_case, wait_until

OLD_NODE_COUNT, NODE_COUNT = 6, 9
FREE_BYTES = 55 << 20
DURATION_SECONDS = 40


def case():
    options = ["--flush-interval", "2s", "--snapshot-retention", "2s"]
    with TmpfsCluster(NODE_COUNT, disk_mebibytes=80, node_options=options, thread_count=1) as cluster:
        for index in range(OLD_NODE_COUNT):
            cluster.start_node(index)
        cluster.initialize(OLD_NODE_COUNT)
        cluster.wait_until_healthy(range(OLD_NODE_COUNT))
        cluster.create_dataset("ads")
        sequence = cluster.send_rows("ads", [(f"u{number}", 1_790_000_000, "click") for number in range(1_000)])
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence})[0] == 200
        wait_until(lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics")[1], 60, "the truncation")
        if not IS_CONTROL:
            for path in map(cluster.get_data_directory, range(OLD_NODE_COUNT)):
                (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free - FREE_BYTES))
        time.sleep(3)
        assert all(cluster.query("ads", {"type": "count"}, index=index)[0] == 200 for index in range(OLD_NODE_COUNT))

        for index in range(OLD_NODE_COUNT, NODE_COUNT):
            cluster.start_node(index)
        replies, deadline = [], time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            replies += [cluster.query("ads", {"type": "count"}, index=index) for index in range(OLD_NODE_COUNT)]
            time.sleep(0.3)
        failures = [reply for status, reply in replies if status != 200]
        stop_count = (cluster.directory / "processes.log").read_text().count("so the node restarts")
        check(
            not failures,
            f"{len(failures)} of {len(replies)} queries failed, and nodes restarted {stop_count} times: {failures[:1]}",
        )


run_case(case)
