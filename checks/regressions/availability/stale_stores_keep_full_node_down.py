"""A node that its own events have filled never returns, even after all those events are deleted.

Steps: three nodes, of which one has a smaller disk. Send batches until that node goes out of service, and delete all their events
with `erase --before`. Leave the node stopped until the log is truncated past the deletion, which takes five minutes, and start it.
With --control, the dataset is dropped instead.

Got: the node goes out of service at each start with "cannot be copied", although its partitions now have a few kilobytes. The
cluster stays under-replicated, and the purge pending, until the operator empties its directory. docs/operations.md allows that
"only while `under_replicated_partitions` is 0", and says "Never delete files by hand".
Expected: the node returns. docs/operations.md, "A disk is nearly full": "A deletion still frees space if what remains of one
partition fits", and "Free space, delete events, or add nodes".

Cause: `download_store` (crates/cluster/src/replica/recovery.rs:236) needs 64 MiB besides the copy, and a node goes out of service
only below 32 MiB. The space is held by the stale stores, which `is_superseded` (crates/cluster/src/replica/directories.rs) keeps
until that copy is complete, although two other replicas are current.
Needs: permission to mount a tmpfs.
"""

import os
import shutil
import subprocess
import time

from tmpfs_cluster import TmpfsCluster

from harness import IS_CONTROL, check, run_case, wait_until

TIMEOUT_SECONDS = 45


def send_batch(cluster):
    rows = "".join(f"u{number},1790000000,click,{os.urandom(300).hex()}\n" for number in range(1_000))
    body = "user_id,timestamp,event_type,url\n" + rows
    cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})


def case():
    options = ["--flush-interval", "2s", "--snapshot-retention", "2s"]
    with TmpfsCluster(3, disk_mebibytes=400, node_options=options, thread_count=1) as cluster:
        small_disk = cluster.get_data_directory(2)
        subprocess.run(["mount", "-o", "remount,size=90m", small_disk], check=True)
        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy(range(3))
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"url": "string"}})[0] == 200
        cluster.send_rows("ads", [(f"u{number}", 1_795_000_000, "kept") for number in range(1_000)])

        def try_fill_disk():
            send_batch(cluster)
            return cluster.request("GET", "/v1/ready", index=2)[0] != 200

        wait_until(try_fill_disk, 180, "the node to go out of service")
        cluster.kill_nodes(2)
        arguments = ["dataset", "drop", "ads"] if IS_CONTROL else ["erase", "ads", "--before", "2026-10-01T00:00:00Z"]
        result = cluster.run_command(*arguments, "--yes")
        assert result.returncode == 0, result.stderr
        wait_until(lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics")[1], 400, "the truncation")
        time.sleep(5)

        cluster.start_node(2)
        time.sleep(TIMEOUT_SECONDS)
        status, reply = cluster.request("GET", "/v1/ready", index=2)
        used_mebibytes = [shutil.disk_usage(path).used >> 20 for path in cluster.mount_points]
        check(status == 200, f"the disks hold {used_mebibytes} MiB, and the node is not ready: {reply}")
        cluster.wait_until_healthy(range(3), timeout=10)


run_case(case)
